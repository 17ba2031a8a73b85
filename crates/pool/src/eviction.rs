//! The cap and the floor (rules 2 and 6).

use ferro_chain::prefetch;
use ferro_linearize::FeeRate;
use smallvec::SmallVec;

use crate::graph::{ChunkKey, TxSlot};
use crate::{Pool, RemoveCause};

/// The size of package for which the next block's price is quoted: a commitment and its child, with
/// some to spare.
const SMALL_PACKAGE_VBYTES: u64 = 500;

/// What the pool would be after [`Pool::drain`], without doing it.
#[derive(Clone, Copy)]
pub(crate) struct Outlook {
    /// The best chunk that would be gone.
    pub horizon: Option<ChunkKey>,
    pub vbytes: u64,
    pub floor: FeeRate,
    /// False when judging against the going price, which is then `floor`.
    pub is_capped: bool,
}

impl Outlook {
    /// A pool of this size as it is, but with no cap and with `price` for its floor.
    pub fn uncapped(vbytes: u64, price: FeeRate) -> Self {
        Self { horizon: None, vbytes, floor: price, is_capped: false }
    }
}

impl Pool {
    /// Lowers the floor to the price of a block that has joined the chain, if that is lower. Call it
    /// for each such block, before [`commit_tip_change`](Self::commit_tip_change).
    pub fn note_block_price(&mut self, price: FeeRate) {
        // A full pool refuses what it would evict at once, and that does not raise its floor.
        let room_vbytes = self.limits.max_vbytes.saturating_sub(self.limits.cluster_vbytes.into());
        let highest = self.price_within(room_vbytes).higher(self.drained().floor);
        self.turned_away = self.turned_away.higher(highest);
        if self.limits.defences.falling_floor {
            self.floor = self.floor.at_most(price);
        }
    }

    /// After a change of tip: the floor that the pool has had in effect since the last call, if that was
    /// higher than it is now. What pays between the two may have been turned away, and could now get in.
    pub fn take_fallen_floor(&mut self) -> Option<FeeRate> {
        let highest = std::mem::replace(&mut self.turned_away, self.limits.min_relay_feerate());
        highest.cmp_rate(self.floor()).is_gt().then_some(highest)
    }

    /// The least feerate that gets a small package into this pool. This is cheap.
    pub fn entry_price(&self) -> FeeRate {
        self.price_within(self.limits.max_vbytes)
    }

    /// The same without the room that is left, if that would not hold the largest package.
    pub fn price_when_full(&self) -> Option<FeeRate> {
        let is_full =
            self.vbytes() + u64::from(self.limits.cluster_vbytes) > self.limits.max_vbytes;
        is_full.then(|| self.price_within(self.vbytes().min(self.limits.max_vbytes)))
    }

    /// The least feerate that gets a small package into both this pool and its next block. This is cheap.
    pub fn next_block_price(&self) -> FeeRate {
        self.price_within(self.limits.block_vbytes.min(self.limits.max_vbytes))
    }

    fn price_within(&self, room_vbytes: u64) -> FeeRate {
        let rival =
            self.graph.index().first_beyond(room_vbytes.saturating_sub(SMALL_PACKAGE_VBYTES));
        rival.map_or(self.floor(), |rival| self.floor().higher(outbidding(rival.feerate())))
    }

    /// Evicts the worst chunks until the pool is within its cap.
    pub(crate) fn drain(&mut self) {
        if self.vbytes() <= self.limits.max_vbytes {
            return;
        }
        self.improve(u64::MAX);
        // Choose all the victims before evicting any, so that they are the ones that `drained`
        // predicts. An eviction can split a cluster, which can reorder chunks of equal feerate.
        let mut excess_vbytes = self.vbytes() - self.limits.max_vbytes;
        let is_needed = |chunk: &ChunkKey| {
            let is_needed = excess_vbytes > 0;
            excess_vbytes = excess_vbytes.saturating_sub(chunk.vbytes());
            is_needed
        };
        let victims = self.graph.index().worst_first().take_while(is_needed);
        for slot in victims.map(|chunk| chunk.slot).collect::<SmallVec<[TxSlot; 8]>>() {
            self.evict(self.graph.chunk_key(slot), None);
        }
        // The next admissions will evict these chunks, so each drain prefetches one more step of
        // their memory.
        let mut next = self.graph.index().worst_first().map(|chunk| chunk.slot);
        next.next().inspect(|&slot| self.lookup.prefetch(self.tx_at(slot)));
        next.next().inspect(|&slot| prefetch::ids(self.tx_at(slot)));
        next.next().inspect(|&slot| self.graph.prefetch(slot));
    }

    /// Evicts the last chunk of a cluster, and lifts the floor above it, but not above `highest_floor`.
    pub(crate) fn evict(&mut self, chunk: ChunkKey, highest_floor: Option<FeeRate>) {
        let lifted = self.floor.above(chunk.feerate());
        self.turned_away = self.turned_away.higher(lifted.feerate());
        self.floor =
            highest_floor.map_or(lifted, |highest| lifted.at_most(highest.higher(self.floor())));
        if self.graph.is_alone(chunk.slot) {
            return self.evict_alone(chunk);
        }
        let members: Vec<_> = self.graph.chunk_members(chunk).collect();
        self.remove_with_descendants(members, RemoveCause::Evicted, &mut { u64::MAX });
    }

    fn evict_alone(&mut self, chunk: ChunkKey) {
        self.note_departure(chunk.slot);
        let tx = &self.graph.payload(chunk.slot).tx;
        self.displaced.mark_around(tx);
        self.lookup.remove(tx, chunk.slot);
        self.graph.detach_alone(chunk);
        self.release(chunk.slot, RemoveCause::Evicted);
    }

    /// The pool as it is.
    pub(crate) fn present(&self) -> Outlook {
        Outlook { horizon: None, vbytes: self.vbytes(), floor: self.floor(), is_capped: true }
    }

    /// The pool as a drain would leave it. Evicting a cluster's last chunk leaves its other chunks
    /// as they were, so that is the index with its end cut off.
    pub(crate) fn drained(&self) -> Outlook {
        let mut outlook = self.present();
        for worst in self.graph.index().worst_first() {
            if outlook.vbytes <= self.limits.max_vbytes {
                break;
            }
            outlook.vbytes = outlook.vbytes.saturating_sub(worst.vbytes());
            outlook.horizon = Some(worst);
        }
        if let Some(best_evicted) = outlook.horizon {
            outlook.floor = self.floor.above(best_evicted.feerate()).feerate();
        }
        outlook
    }
}

/// The least price that beats a chunk. A tie goes to the one that came first, and prices are quoted to the sat for
/// 1,000 vbytes.
pub(crate) fn outbidding(FeeRate { fee, size }: FeeRate) -> FeeRate {
    let sat_per_kvb = i128::from(fee) * 1_000 / i128::from(size) + 1;
    FeeRate::new(sat_per_kvb.try_into().unwrap_or(i64::MAX), 1_000)
}
