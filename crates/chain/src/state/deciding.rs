//! What this node decides by itself: a block that it has signed, or one that its operator rules out.
//!
//! No peer could give either back. So unlike all else, it goes to the store first, and the chain
//! takes it only once it is there. If the store fails, it is dropped, and nobody has seen it.

use std::sync::Arc;

use bitcoin::BlockHash;

use super::job::Work;
use super::{Chain, CheckedTxs, HeaderId};
use crate::{Block, BlockError, Commit, HeaderRecord, StoreError};

/// Why the operator may not invalidate a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidateError {
    /// No such header is known.
    #[error("Block not found")]
    Unknown,
    /// It is the genesis block, or is pruned.
    #[error("the block cannot be disconnected")]
    Irreversible,
    /// That could not be written down, or the block could not be read, or else the tip cannot leave it until the store works again.
    #[error("the chain's disk is failing")]
    StorageFailed,
}

/// What is on its way to the store.
pub(super) enum Decision {
    Block { block: Arc<Block>, record: Box<HeaderRecord>, checked: CheckedTxs },
    Ruling { id: HeaderId, has_job: bool },
}

impl Chain {
    /// As [`add_block`](Self::add_block), once the store has the block.
    /// [`ChainEvent::Decided`](super::ChainEvent::Decided) follows, and no other decision may come before it.
    pub fn add_own_block(
        &mut self,
        block: Arc<Block>,
        checked: CheckedTxs,
    ) -> Result<(), BlockError> {
        let parent = &self.tree[self.check_header(block.header())?];
        if parent.is_invalid() {
            return Err(BlockError::InvalidParent);
        }
        let record = Box::new(HeaderRecord {
            header: block.header().clone(),
            height: parent.height() + 1,
            tx_count: block.outline().tx_count(),
            size_bytes: u32::try_from(block.size()).map_err(|_| BlockError::Weight)?,
            is_pruned: false,
            is_invalid: false,
            is_skipped: false,
            prices: None,
        });
        self.decide(Decision::Block { block, record, checked });
        Ok(())
    }

    /// As [`invalidate`](Self::invalidate), and for good: once the store has noted it apart from the
    /// chain. The same event follows.
    pub fn rule_out(&mut self, hash: &BlockHash) -> Result<(), InvalidateError> {
        let id = self.find_reversible(hash)?;
        self.decide(Decision::Ruling { id, has_job: false });
        Ok(())
    }

    /// Marks a block and its descendants as invalid. If it is in the active chain, jobs follow that
    /// move the tip.
    pub fn invalidate(&mut self, hash: &BlockHash) -> Result<(), InvalidateError> {
        let id = self.find_reversible(hash)?;
        self.tree.invalidate(id);
        self.choose_best();
        Ok(())
    }

    /// Applies the rulings that the stored headers do not show, as after a crash or damage.
    pub(super) fn recall_rulings(&mut self, hashes: Vec<BlockHash>) {
        for hash in hashes {
            match self.find_reversible(&hash) {
                Ok(id) if !self.tree[id].is_invalid() => self.tree.invalidate(id),
                Err(InvalidateError::Unknown) => _ = self.unseen_ruled_out.insert(hash),
                _ => {}
            }
        }
    }

    pub(super) fn plan_ruling(&mut self) -> Option<Work> {
        let Some(Decision::Ruling { id, has_job: has_job @ false }) = &mut self.decision else {
            return None;
        };
        *has_job = true;
        let id = *id;
        let from = if self.is_active(id) { self.height_of(id) as usize } else { self.active.len() };
        let undone = self.active[from..].iter().filter_map(|id| self.reader(*id)).collect();
        Some(Work::RuleOut(self.coins.store.clone(), self.tree[id].hash(), undone))
    }

    pub(super) fn has_own_block(&self) -> bool {
        matches!(self.decision, Some(Decision::Block { .. }))
    }

    /// Returns whether there was a block of our own to add to `commit`.
    pub(super) fn put_own_block_in(&self, commit: &mut Commit) -> bool {
        let Some(Decision::Block { block, record, .. }) = &self.decision else { return false };
        commit.headers.push(HeaderRecord::clone(record));
        commit.blocks.push(block.clone());
        true
    }

    pub(super) fn finish_decision(
        &mut self,
        written: Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let decision = self.decision.take().expect("a decision was being written");
        written?;
        match decision {
            Decision::Block { block, checked, .. } => {
                if let Ok(id) = self.add_block(block, checked) {
                    self.held.entry(id).and_modify(|body| body.is_saved = true);
                }
            }
            Decision::Ruling { id, .. } => {
                self.tree.invalidate(id);
                self.choose_best();
            }
        }
        Ok(())
    }

    fn decide(&mut self, decision: Decision) {
        let earlier = self.decision.replace(decision);
        assert!(earlier.is_none(), "decisions are made one at a time");
    }

    fn find_reversible(&self, hash: &BlockHash) -> Result<HeaderId, InvalidateError> {
        let id = self.tree.find(hash).ok_or(InvalidateError::Unknown)?;
        let is_pruned = self.is_active(id) && self.height_of(id) <= self.pruned_height();
        if is_pruned { Err(InvalidateError::Irreversible) } else { Ok(id) }
    }
}
