//! What a wallet is told of a watched outpoint.

use ferro_chain::OutPoint;

use super::row::{BlockId, Finding, Spender};

/// That a watched outpoint is spent, or no longer is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spend {
    /// Which one.
    pub outpoint: OutPoint,
    /// By what, if the node can tell.
    pub spender: Option<Spender>,
    /// And where.
    pub state: SpendState,
}

/// Where a spend is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpendState {
    /// In this node's pool.
    Pooled,
    /// In this block.
    Confirmed(BlockId),
    /// It was in this block, which has left the chain.
    Undone(BlockId),
    /// In some block, which the node is looking for.
    Searching,
    /// In a block that the node has pruned or cannot read, or that is too deep to look for.
    Pruned,
    /// The node cannot tell. The outpoint was spent before the snapshot that it started from, or has yet to be made.
    Forgotten,
}

impl SpendState {
    /// A stable name.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Pooled => "pooled",
            Self::Confirmed(_) | Self::Searching | Self::Pruned => "confirmed",
            Self::Undone(_) => "undone",
            Self::Forgotten => "unknown",
        }
    }
}

impl Spend {
    pub(super) fn found(outpoint: OutPoint, Finding { block, spender, .. }: Finding) -> Self {
        let state =
            if spender.is_some() { SpendState::Confirmed(block) } else { SpendState::Pruned };
        Self { outpoint, spender, state }
    }
}
