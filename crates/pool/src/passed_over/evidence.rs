//! What a pool remembers of the blocks that passed its transactions over, and of what it then dropped.

use std::collections::{BTreeMap, VecDeque};

use ferro_chain::BlockPrices;

use crate::graph::ChunkKey;

/// A new block, as evidence of which transactions its builder left out.
#[derive(Clone, Copy, Debug)]
pub struct BlockEvidence {
    /// Its builder's number.
    pub builder: u16,
    /// Its height.
    pub height: u32,
    /// A time, by this node's clock, at which it had yet to be made.
    pub unix_s: u64,
    /// What space in it cost.
    pub prices: BlockPrices,
}

#[derive(Default)]
pub(crate) struct PassedOver {
    /// The newest block, and the newest before it from another builder.
    pub(super) blocks_seen: [Option<BlockEvidence>; 2],
    /// Present while chunks are being dropped: those ahead of this place are still to be looked at.
    pub(super) cursor: Option<ChunkKey>,
    /// The coins that dropped transactions spent, by their keyed hashes.
    pub(super) barred: BTreeMap<u64, Bar>,
    /// The same, oldest first, each with the number of its drop.
    pub(super) barred_order: VecDeque<(u64, u32)>,
    pub(super) drops: u32,
}

/// What was dropped together with the spender of a coin.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Bar {
    /// Tells one drop from another.
    pub(super) number: u32,
    pub(super) fee_sat: u64,
}
