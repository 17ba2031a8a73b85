//! What is kept of a verdict while its signatures are verified.

use ferro_chain::{BlockHash, Tx};
use smallvec::SmallVec;

use super::inputs::Sources;
use super::proposal::Proposal;
use crate::graph::TxKey;

/// A package that has passed, with its transactions. It swaps no witness, and needs no drain.
pub(super) struct PendingVerdict {
    pub txs: SmallVec<[Tx; 2]>,
    pub tip: BlockHash,
    /// The position, fee and coins of each.
    pub newcomers: SmallVec<[(usize, u64, Sources); 1]>,
    /// The members that were pooled, by position.
    pub pooled: Vec<(usize, TxKey)>,
    /// Each pooled transaction on the stage, with the size that its cluster had.
    pub staged: SmallVec<[(TxKey, u8); 2]>,
    pub proposal: Proposal,
}

impl PendingVerdict {
    pub fn new_txs(&self) -> impl Iterator<Item = &Tx> + Clone {
        self.newcomers.iter().map(|(position, ..)| &self.txs[*position])
    }
}
