//! Bringing the store up to date, and letting go of what it now holds.

use std::ops::Range;
use std::sync::Arc;

use bitcoin::BlockHash;

use super::job::Work;
use super::{Chain, HeaderId, Worker};
use crate::{Block, Commit, Step, StoreError};

/// Bounds the bodies, and likewise the steps, that wait for the store. It stops a slow or full disk
/// from taking the memory too.
const MAX_UNSAVED_BYTES: u64 = 192 << 20;
/// Every lookup of a coin passes through each unsaved step.
const MAX_UNSAVED_STEPS: usize = 256;
/// A commit that has run for this many ticks may never end.
const HUNG_TICKS: u32 = 15;
/// No client is kept waiting for one that has run for this many.
const SLOW_TICKS: u32 = 2;
/// A saved body stays in memory for this many ticks, while the block spreads.
const HOLD_TICKS: u32 = 3;
/// Bounds those bodies, with the newer ones, when blocks come in a rush. The newest one always stays.
const MAX_HELD_BYTES: u64 = 32 << 20;
/// A body that other parts still read waits this many ticks for them, so that a job frees it.
const SHARED_TICKS: u32 = 15;
/// Freeing more transactions than this is worth a job.
const MAX_FREED_AT_ONCE: usize = 1_000;

#[derive(Default)]
pub(super) struct Saving {
    pub(super) worker: Worker,
    /// What the running commit covers.
    headers: Vec<HeaderId>,
    bodies: Vec<HeaderId>,
    steps: usize,
    pub(super) has_own_block: bool,
    /// Bodies that are pruned in the tree and not yet in the store.
    to_delete: Vec<BlockHash>,
    has_failed: bool,
    /// The steps of all the commits of this run.
    saved_steps: u64,
    /// Since the latest commit began.
    pub(super) ticks: u32,
}

impl Chain {
    /// Whether a restart would find the chain as it is now.
    pub fn is_saved(&self) -> bool {
        self.saving.worker != Worker::Busy && !self.tree.has_news() && self.coins.unsaved.is_empty()
    }

    /// The tip's moves that the store is about to have, numbered from the start of this run. There are
    /// none if it is failing, or too slow to wait for.
    pub fn steps_being_saved(&self) -> Range<u64> {
        let Saving { worker, saved_steps, has_failed, ticks, .. } = self.saving;
        let end = saved_steps + self.coins.unsaved.len() as u64;
        let is_slow = worker == Worker::Busy && ticks >= SLOW_TICKS;
        if has_failed || is_slow || !self.needs_tick() { end..end } else { saved_steps..end }
    }

    /// Whether the latest attempt to write or read the store failed.
    pub fn is_store_failing(&self) -> bool {
        self.saving.has_failed || self.mover == Worker::Resting
    }

    /// Whether a commit is under way. Only ticks can tell that it hangs.
    pub fn is_committing(&self) -> bool {
        self.saving.worker == Worker::Busy
    }

    /// Whether a commit has run for so long that it may never end.
    pub fn is_store_hung(&self) -> bool {
        self.is_committing() && self.saving.ticks >= HUNG_TICKS
    }

    /// Whether the tip ought to move, and cannot until the store works again.
    pub fn is_stuck(&self) -> bool {
        let is_out_of_room = self.saving.has_failed && !self.has_room_to_move();
        !self.is_settled() && (is_out_of_room || self.mover == Worker::Resting)
    }

    /// The height of the best header, if the store is what keeps the tip from getting there.
    pub fn held_back_from(&self) -> Option<u32> {
        let is_full = || !self.has_room_to_save() || !self.has_room_to_move();
        let is_held = self.mover == Worker::Resting
            || self.mending.awaits_snapshot
            || (self.saving.has_failed || self.is_store_hung()) && is_full();
        Some(self.height_of(self.best_header))
            .filter(|height| is_held && *height > self.height_of(self.tip_id()))
    }

    /// Whether more bodies are welcome now. They are not while many wait for the store, or for the tip,
    /// or while a snapshot overtakes them.
    pub fn has_room(&self) -> bool {
        !self.mending.is_skipping
            && self.has_room_to_save()
            && (self.has_room_ahead() || self.awaits_lost_body())
    }

    fn has_room_to_save(&self) -> bool {
        let unsaved = self.held.values().filter(|body| !body.is_saved);
        unsaved.map(|body| body.block.size()).sum::<u64>() < MAX_UNSAVED_BYTES
    }

    pub(super) fn has_room_to_move(&self) -> bool {
        let steps = &self.coins.unsaved;
        steps.len() < MAX_UNSAVED_STEPS
            && steps.iter().map(Step::size_bytes).sum::<u64>() < MAX_UNSAVED_BYTES
    }

    pub(super) fn plan_save(&mut self) -> Option<Work> {
        if self.saving.worker != Worker::Idle {
            return None;
        }
        let is_free = self.coins.unsaved.is_empty() && !self.has_own_block();
        let backfilled = if is_free { self.begin_backfill() } else { Vec::new() };
        // A block that is being validated waits for its step, so that it costs one sync, not two.
        let has_steps = !self.coins.unsaved.is_empty();
        let is_worthwhile = has_steps
            || self.has_own_block()
            || self.pruning.is_due
            || !backfilled.is_empty()
            || (self.tree.has_news() && (self.mover != Worker::Busy || !self.has_room_to_save()));
        if !is_worthwhile {
            return None;
        }
        self.pruning.is_due = false;
        let pruned = self.prune();
        self.saving.to_delete.extend(pruned.iter().map(|id| self.tree[*id].hash()));
        let headers = self.tree.take_changed();
        let unsaved = || self.held.iter().filter(|(_, body)| !body.is_saved);
        let mut commit = Commit {
            headers: headers.iter().map(|id| self.tree[*id].record().clone()).collect(),
            blocks: unsaved().map(|(_, body)| body.block.clone()).collect(),
            steps: self.coins.unsaved.clone(),
            backfilled: Vec::new(),
            pruned: self.saving.to_delete.clone(),
            tip: self.tree[self.tip_id()].hash(),
        };
        self.saving.bodies = unsaved().map(|(id, _)| *id).collect();
        self.saving.has_own_block = self.put_own_block_in(&mut commit);
        self.saving.headers = headers;
        self.saving.steps = commit.steps.len();
        (self.saving.worker, self.saving.ticks) = (Worker::Busy, 0);
        let with_reader = |id| Some((self.height_of(id), self.reader(id)?));
        let backfilled = backfilled.into_iter().filter_map(with_reader).collect();
        Some(Work::Save(self.coins.store.clone(), commit, backfilled))
    }

    pub(super) fn finish_save(&mut self, result: Result<(), StoreError>) -> Result<(), StoreError> {
        let headers = std::mem::take(&mut self.saving.headers);
        self.saving.has_failed = result.is_err();
        self.finish_backfill(result.is_ok());
        if result.is_err() {
            self.saving.worker = Worker::Resting;
            self.tree.restore_changed(headers);
            return result;
        }
        self.saving.worker = Worker::Idle;
        self.saving.saved_steps += self.saving.steps as u64;
        self.saving.to_delete.clear();
        for id in std::mem::take(&mut self.saving.bodies) {
            self.held.entry(id).and_modify(|body| body.is_saved = true);
        }
        for step in self.coins.unsaved.drain(..self.saving.steps) {
            step.body().into_iter().for_each(|block| release(&mut self.released, block.clone()));
            self.coins.just_saved = Some(step);
        }
        self.release_bodies();
        Ok(())
    }

    pub(super) fn release_bodies(&mut self) {
        let mut newer_bytes = 0;
        let mut old = Vec::new();
        for (id, body) in self.held.iter().rev() {
            let is_too_much = newer_bytes > 0 && newer_bytes + body.block.size() > MAX_HELD_BYTES;
            if body.is_saved && (body.age_ticks >= HOLD_TICKS || is_too_much) {
                old.push(*id);
            }
            newer_bytes += body.block.size();
        }
        let old = old.iter().filter_map(|id| self.held.remove(id)).map(|body| body.block);
        old.for_each(|block| release(&mut self.released, block));
    }

    /// Hands old bodies to a job. Dropping the last reference to one frees it, which is too slow
    /// for the main loop.
    pub(super) fn plan_free(&mut self) -> Option<Work> {
        let is_due = |(block, ticks): &mut (Arc<Block>, u32)| {
            Arc::strong_count(block) == 1 || *ticks >= SHARED_TICKS
        };
        let blocks: Vec<_> = self.released.extract_if(.., is_due).map(|(block, _)| block).collect();
        (!blocks.is_empty()).then_some(Work::Free(blocks))
    }
}

fn release(released: &mut Vec<(Arc<Block>, u32)>, block: Arc<Block>) {
    let is_listed = released.iter().any(|(other, _)| Arc::ptr_eq(other, &block));
    if block.txs().len() > MAX_FREED_AT_ONCE && !is_listed {
        released.push((block, 0));
    }
}
