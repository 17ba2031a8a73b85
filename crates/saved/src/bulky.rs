//! The line for records that are more than a pool takes in one package.
//!
//! A reorganization that undoes chains of change leaves thousands of these. Every block wakes them all,
//! each reconciliation takes milliseconds, and nearly all are in vain. So they take turns with the other records.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::Tx;
use ferro_linearize::MAX_TXS;
use ferro_pool::Pool;
use ferro_wire::Moment;

use super::catalog::{Rank, RecordSlot};
use super::disk::format::Serial;

/// This many reconciliations of other records take about as long as one of a bulky record.
const OTHERS_PER_TURN: usize = if cfg!(test) { 4 } else { 256 };

/// More than fit in a package.
const MAX_INPUTS: usize = 2_500;

/// Whether these unconfirmed transactions make a record bulky.
pub(super) fn is_bulky(txs: &[Tx], pool: &Pool) -> bool {
    txs.len() > pool.limits().package_txs
        || txs.iter().flat_map(Tx::outpoints).nth(MAX_INPUTS).is_some()
}

/// The bulky records, and which of them want to be reconciled.
#[derive(Debug, Default)]
pub(super) struct BulkyLine {
    places: BTreeMap<RecordSlot, (Rank, Serial, usize)>,
    best: BTreeSet<Rank>,
    /// The same records.
    oldest: BTreeSet<(Serial, RecordSlot)>,
    /// And again. The head of a chain is the first that a block lets in, whatever it pays.
    shallowest: BTreeSet<(usize, RecordSlot)>,
    pub(super) deferred: BTreeSet<(Moment, RecordSlot)>,
    turns: usize,
    others_left: usize,
}

impl BulkyLine {
    /// Takes a record for bulky, with `depth` unconfirmed transactions.
    pub(super) fn mark(&mut self, rank: Rank, serial: Serial, depth: usize) {
        let was_due = self.remove(rank.1);
        self.places.insert(rank.1, (rank, serial, depth));
        if was_due {
            self.make_due(rank.1);
        }
    }

    /// Undoes that, and returns whether it was due.
    pub(super) fn unmark(&mut self, slot: RecordSlot) -> bool {
        let was_due = self.remove(slot);
        self.places.remove(&slot);
        was_due
    }

    /// Takes that many off a record's depth. One that a pool would now take then comes before all that it would not.
    pub(super) fn note_confirmed(&mut self, slot: RecordSlot, txs: usize) {
        if let Some(&(rank, serial, depth @ 1..)) = self.places.get(&slot) {
            // One with nothing left has confirmed, and its reconciliation can wait.
            let left = depth.checked_sub(txs).filter(|left| *left > 0);
            self.mark(rank, serial, left.unwrap_or(MAX_TXS));
        }
    }

    pub(super) fn contains(&self, slot: RecordSlot) -> bool {
        self.places.contains_key(&slot)
    }

    /// Returns whether the record is bulky. If not, it does nothing.
    pub(super) fn make_due(&mut self, slot: RecordSlot) -> bool {
        let Some(&(rank, serial, depth)) = self.places.get(&slot) else { return false };
        if self.best.insert(rank) {
            self.oldest.insert((serial, slot));
            self.shallowest.insert((depth, slot));
        }
        true
    }

    /// The record is no longer due. Returns whether it was.
    pub(super) fn remove(&mut self, slot: RecordSlot) -> bool {
        let Some((rank, serial, depth)) = self.places.get(&slot) else { return false };
        self.best.remove(rank)
            && self.oldest.remove(&(*serial, slot))
            && self.shallowest.remove(&(*depth, slot))
    }

    pub(super) fn has_due(&self) -> bool {
        !self.best.is_empty()
    }

    /// Counts a reconciliation of another record, and returns whether those may have it.
    pub(super) fn gives_way(&mut self) -> bool {
        let gives_way = self.others_left > 0;
        self.others_left = self.others_left.saturating_sub(1);
        gives_way
    }

    /// The best, the shallowest, the oldest and the deferred in turn. A reconciliation of the best is the most work.
    pub(super) fn next(&mut self, now: Moment) -> Option<RecordSlot> {
        let (best, head) = (self.best.first(), self.shallowest.first());
        let (best, head) = (best.map(|entry| entry.1), head.map(|entry| entry.1));
        let oldest = self.oldest.first().map(|entry| entry.1);
        let deferred = self.deferred.first().filter(|entry| entry.0 <= now).map(|entry| entry.1);
        let slot =
            [best, head, oldest, deferred, head, oldest][self.turns % 6].or(head).or(deferred)?;
        (self.turns, self.others_left) = (self.turns + 1, OTHERS_PER_TURN);
        Some(slot)
    }
}
