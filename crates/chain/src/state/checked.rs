//! What a node has already checked of a block's transactions, and need not check again.

use std::sync::Arc;

use crate::BlockHash;

/// What is known of one transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Checked {
    /// It has to be checked in full.
    #[default]
    Nothing,
    /// Its witnesses are valid. That holds on any chain, because an outpoint fixes the coin that it names.
    Witnesses,
    /// It is valid in the block after the pool's tip, if its pooled ancestors come before it.
    Pooled {
        /// Its fee.
        fee_sat: u64,
        /// Whether it has no pooled relative, so that every coin that it spends is confirmed.
        is_alone: bool,
        /// Where the pool had it. The chain only hands this back.
        slot: u32,
    },
}

/// What is known of a block. By default, nothing.
#[derive(Clone, Debug, Default)]
pub struct CheckedTxs {
    /// The tip that the pool was on. For a block on any other, [`Checked::Pooled`] counts only for witnesses.
    pub pool_tip: Option<BlockHash>,
    /// By position. It may be empty.
    pub txs: Arc<Vec<Checked>>,
}

impl CheckedTxs {
    /// What is known of the transaction at `position`.
    #[inline]
    pub fn at(&self, position: usize) -> Checked {
        self.txs.get(position).copied().unwrap_or_default()
    }
}
