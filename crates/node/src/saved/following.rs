//! What blocks and reorganizations do to the records.
//!
//! Each transaction of a block is looked up in the index, so the work follows the size of the block
//! and the number of records that it touches, not the number saved. An ordinary next block is read
//! in slices, because a rescue must not wait for it. Meanwhile the agenda offers no record, and
//! whoever needs a record's fate asks the chain.

use std::sync::Arc;

use ferro_chain::{ChainView, OutPoint, Tx, prefetch};
use ferro_pool::Pool;
use ferro_relay::Moment;

use super::draft::with_ancestors;
use super::record::{Fate, State};
use super::shelf::Slot;
use super::{Effect, EventKind, Saved};

/// A record takes on no ancestors beyond this many transactions. Without a limit, a reorganization
/// could hang whole blocks on one payment.
const MAX_TXS_PER_RECORD: usize = 512;
/// How many pooled records are announced again after a block. A node with more has paid too little
/// for the rest, and announcing them all every minute would be a flood.
const REOFFERS_PER_BLOCK: usize = 64;
/// About a millisecond. In tests, so few that everything happens between two slices.
const TXS_PER_SLICE: usize = if cfg!(test) { 1 } else { 1_024 };

/// The tip's block, while some of it has yet to be looked up.
pub(super) struct Reading {
    block: Arc<dyn AsRef<[Tx]> + Send + Sync>,
    position: usize,
}

impl Saved {
    /// Follows the chain to a child of its last tip.
    pub(crate) fn handle_next_block(
        &mut self,
        block: Arc<dyn AsRef<[Tx]> + Send + Sync>,
        now: Moment,
    ) {
        self.read_block(usize::MAX, now);
        self.tip_height += 1;
        if !self.shelf.is_empty() {
            self.reading = Some(Reading { block, position: 0 });
            self.read_slice(now);
        }
    }

    /// Follows the chain to any new tip, at once. Both lists are lowest block first.
    pub(crate) fn handle_tip_change(
        &mut self,
        disconnected: &[&[Tx]],
        connected: &[&[Tx]],
        chain: &dyn ChainView,
        now: Moment,
    ) {
        self.read_block(usize::MAX, now);
        self.tip_height = chain.tip().height;
        let fork_height = self.tip_height - connected.len() as u32;
        self.retrieve_above(fork_height);
        if self.shelf.is_empty() {
            return;
        }
        // Children come first, so a record that takes one back is then found by its parents.
        for tx in disconnected.iter().copied().flatten().rev() {
            self.handle_disconnected(tx, fork_height, chain);
        }
        for (txs, height) in connected.iter().zip(fork_height + 1..) {
            for tx in prefetch::with_bytes(txs) {
                self.handle_connected(tx, height, now);
            }
        }
        self.review_after_block(now);
    }

    pub(super) fn read_slice(&mut self, now: Moment) {
        self.read_block(TXS_PER_SLICE, now);
    }

    fn read_block(&mut self, max_txs: usize, now: Moment) {
        let Some(Reading { block, position }) = self.reading.take() else { return };
        let unread = &(*block).as_ref()[position..];
        for tx in prefetch::with_bytes(&unread[..unread.len().min(max_txs)]) {
            self.handle_connected(tx, self.tip_height, now);
        }
        if unread.len() > max_txs {
            self.reading = Some(Reading { block, position: position + max_txs });
        } else {
            self.review_after_block(now);
        }
    }

    fn review_after_block(&mut self, now: Moment) {
        self.effects.push_back(Effect::Audit);
        self.review_all_ladders();
        for slot in self.agenda.handle_block() {
            self.wake(slot, now);
        }
        // A block that passed over our best packages may mean that they never arrived.
        for (_, slot) in self.pooled.iter().take(REOFFERS_PER_BLOCK) {
            self.effects.push_back(Effect::Remind(self.shelf[*slot].txs.clone()));
        }
    }

    /// Works out the state of an unjudged record. Returns whether it is still open.
    pub(super) fn judge(&mut self, slot: Slot, chain: &dyn ChainView) -> bool {
        let verdict = self.shelf[slot].verdict(chain);
        self.shelf.drop_txs(slot, |tx| !verdict.unconfirmed.contains(tx));
        match verdict.fate {
            Fate::Open => self.set_state(slot, State::Due),
            Fate::Confirmed { height } => self.set_state(slot, State::Confirmed { height }),
            Fate::Conflicted { height } => self.set_state(slot, State::Conflicted { height }),
        }
        verdict.fate == Fate::Open
    }

    /// Saves the ancestors that became unconfirmed without this record seeing it, and that the pool
    /// now has.
    pub(super) fn adopt_pooled_ancestors(&mut self, slot: Slot, pool: &Pool) {
        let held = self.shelf[slot].txs.clone();
        for ancestor in &with_ancestors(held.to_vec(), pool)[held.len()..] {
            self.shelf.add_tx(slot, ancestor);
            self.chores.write_note(slot);
        }
    }

    fn handle_disconnected(&mut self, tx: &Tx, fork_height: u32, chain: &dyn ChainView) {
        let txid = tx.txid();
        let mut relatives = self.shelf.holders(&txid);
        for vout in 0..tx.output_count() as u32 {
            relatives.extend(self.shelf.spenders(&OutPoint::new(txid, vout)));
        }
        let is_undone = !relatives.is_empty() && chain.confirmed_height(&txid).is_none();
        for &slot in &relatives {
            let record = &self.shelf[slot];
            let is_member = record.is_member(&txid);
            let is_wanted = is_member || record.txs.len() < MAX_TXS_PER_RECORD;
            if is_undone && is_wanted && !record.holds(&txid) {
                self.shelf.add_tx(slot, tx);
                if !is_member {
                    self.chores.write_note(slot);
                }
            }
        }
        for outpoint in tx.outpoints() {
            relatives.extend(self.shelf.spenders(&outpoint));
        }
        for slot in relatives {
            self.reopen(self.shown(slot), fork_height);
        }
    }

    /// Forgets whatever the blocks above `fork_height` said about a record.
    fn reopen(&mut self, slot: Slot, fork_height: u32) {
        let state = self.shelf[slot].state;
        let conflict_height = state.conflict_height().filter(|height| *height <= fork_height);
        if state.settled_height().is_some_and(|height| height > fork_height) {
            self.emit(slot, EventKind::Revived);
        }
        self.set_state(slot, State::Unjudged { conflict_height });
    }

    fn handle_connected(&mut self, tx: &Tx, height: u32, now: Moment) {
        let txid = tx.txid();
        for slot in self.shelf.holders(&txid) {
            self.shelf.drop_txs(slot, |held| held.txid() == txid);
            let record = &self.shelf[slot];
            match record.state {
                _ if record.rung.is_some() => self.judge_later(self.shown(slot), None),
                State::Unjudged { .. } | State::Conflicted { .. } => {}
                _ if record.txs.is_empty() => self.set_state(slot, State::Confirmed { height }),
                _ => self.wake(slot, now),
            }
        }
        // The holders have let go of it, so whoever still spends these coins is a loser.
        for outpoint in tx.outpoints() {
            for slot in self.shelf.spenders(&outpoint) {
                match self.shelf[slot].state {
                    State::Conflicted { .. } => {}
                    State::Spare => self.judge_later(self.shown(slot), None),
                    State::Unjudged { .. } => self.judge_later(slot, Some(height)),
                    _ if self.shelf[slot].rung.is_some() => self.judge_later(slot, Some(height)),
                    _ => self.set_state(slot, State::Conflicted { height }),
                }
            }
        }
        self.wake_watchers(&txid, now);
    }

    /// Leaves an open record to the agenda, with the height of a conflict if one was just seen.
    fn judge_later(&mut self, slot: Slot, conflict_height: Option<u32>) {
        let state = self.shelf[slot].state;
        if state.settled_height().is_none() {
            let first = [state.conflict_height(), conflict_height].into_iter().flatten().min();
            self.set_state(slot, State::Unjudged { conflict_height: first });
        }
    }
}
