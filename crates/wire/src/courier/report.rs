//! What a builder says about its prices and its tip.

use ferro_chain::{BlockHash, Tip};
use ferro_linearize::{Band, FeeRate};
use ferro_pool::Pool;

/// A change of price by less than one part in this many is small.
const SMALL_CHANGE_PARTS: i128 = 16;

/// The tip that a builder names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BuildersTip {
    /// The block.
    pub hash: BlockHash,
    /// Its height.
    pub height: u32,
}

impl From<Tip> for BuildersTip {
    fn from(Tip { hash, height, .. }: Tip) -> Self {
        Self { hash, height }
    }
}

/// What a builder says about its pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    /// Its floor.
    pub floor: FeeRate,
    /// The least feerate that gets into both its pool and its next block.
    pub next_block: FeeRate,
    /// Roughly the feerate at each of the depths in [`Report::BACKLOG_BLOCKS`].
    pub backlog: [Band; Self::BACKLOG_BLOCKS.len()],
}

impl Report {
    /// The depths, in blocks, at which a builder reports its backlog.
    pub const BACKLOG_BLOCKS: [usize; 10] = [2, 3, 4, 6, 12, 24, 48, 96, 144, 1_008];

    /// What a builder with this pool reports.
    pub fn of(pool: &Pool) -> Self {
        let backlog = Self::BACKLOG_BLOCKS.map(|blocks| pool.band_at_depth(blocks));
        Self { floor: pool.floor(), next_block: pool.next_block_price(), backlog }
    }

    /// This report, with the other's prices where those are higher. The floor is a fact of this pool, and stays.
    pub fn at_least(self, other: Self) -> Self {
        Self {
            floor: self.floor,
            next_block: self.next_block.higher(other.next_block),
            backlog: std::array::from_fn(|depth| self.backlog[depth].max(other.backlog[depth])),
        }
    }

    /// Whether the two prices of the next block differ little.
    pub fn is_near(self, other: Self) -> bool {
        let (own, other) = (self.next_block, other.next_block);
        let scaled = |a: FeeRate, b: FeeRate| i128::from(a.fee) * i128::from(b.size);
        (scaled(own, other) - scaled(other, own)).abs() * SMALL_CHANGE_PARTS < scaled(other, own)
    }
}
