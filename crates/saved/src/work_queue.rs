//! Which record to reconcile next, and what each of the others waits for.
//!
//! Nothing here decides anything about a record. A needless reconciliation only costs time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_pool::blockers::{Blockers, WaitList};
use ferro_pool::{Change, Pool};
use ferro_wire::Moment;

use super::bulky::BulkyLine;
use super::catalog::{Catalog, Rank, RecordSlot};

/// How long a deferred record rests. A rival that is bumped 500 times a second then costs ten
/// refusals a second, and its withdrawal is still noticed within this time.
const REST: Duration = Duration::from_millis(100);
/// The gap between deferred records, for the rival that blocks thousands of them at once.
const PACE: Duration = Duration::from_micros(250);
/// The same for bulky ones, which can be deferred for ever and must not take the whole processor.
const BULKY_PACE: Duration = Duration::from_millis(50);
/// How many records of the backlog are put in order in one turn: about half a millisecond.
const BACKLOG_PER_SLICE: usize = if cfg!(test) { 2 } else { 2_048 };

/// A watchtower can have a million records due, and all may pay more than the one that cannot wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// A ladder in the last blocks before its deadline.
    Pressing,
    /// One of a few ladders that a block may have passed over. A bulky one stays in its own line.
    Early,
    Usual,
    /// A record that was settled before the node started.
    Settled,
}

/// The records that need a reconciliation, now or when something changes.
#[derive(Debug)]
pub(super) struct WorkQueue {
    due: BTreeSet<(Urgency, Rank)>,
    /// Records that wait until their signatures can be verified.
    unchecked: BTreeSet<(Urgency, Rank)>,
    /// Records that fell due all at once, and have yet to take their places in `due`.
    backlog: Vec<RecordSlot>,
    deferred: BTreeSet<(Moment, RecordSlot)>,
    deferred_until: BTreeMap<RecordSlot, Moment>,
    bulky: BulkyLine,
    waits: WaitList<RecordSlot>,
    /// The earliest start of the next round through the records that wait for room.
    next_round_at: Moment,
    /// That round and the due records take turns, so that neither can hold up the other.
    is_rounds_turn: bool,
}

impl WorkQueue {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            due: BTreeSet::new(),
            unchecked: BTreeSet::new(),
            backlog: Vec::new(),
            deferred: BTreeSet::new(),
            deferred_until: BTreeMap::new(),
            bulky: BulkyLine::default(),
            waits: WaitList::new(seed),
            next_round_at: Moment::START,
            is_rounds_turn: false,
        }
    }

    pub(super) fn make_due(&mut self, rank: Rank, urgency: Urgency) {
        if urgency == Urgency::Pressing || !self.bulky.make_due(rank.1) {
            self.due.insert((urgency, rank));
        }
    }

    /// Has a record stand in the [`BulkyLine`] from now on, in the place for this `depth`.
    pub(super) fn mark_bulky(&mut self, slot: RecordSlot, depth: usize, catalog: &Catalog) {
        let rank = catalog.rank(slot);
        self.bulky.mark(rank, catalog[slot].serial, depth);
        if self.due.remove(&(Urgency::Usual, rank)) {
            self.bulky.make_due(slot);
        }
    }

    /// A block has confirmed so many of a bulky record's transactions.
    pub(super) fn note_confirmed(&mut self, slot: RecordSlot, txs: usize) {
        self.bulky.note_confirmed(slot, txs);
    }

    pub(super) fn is_bulky(&self, slot: RecordSlot) -> bool {
        self.bulky.contains(slot)
    }

    /// Undoes [`mark_bulky`](Self::mark_bulky).
    pub(super) fn unmark_bulky(&mut self, slot: RecordSlot, catalog: &Catalog) {
        if self.bulky.unmark(slot) {
            self.due.insert((Urgency::Usual, catalog.rank(slot)));
        }
    }

    /// Puts a due record behind those that are likelier to be open.
    pub(super) fn postpone(&mut self, rank: Rank) {
        if self.due.remove(&(Urgency::Usual, rank)) {
            self.due.insert((Urgency::Settled, rank));
        }
    }

    /// Has a record reconciled when there is room to verify it.
    pub(super) fn await_check(&mut self, rank: Rank, urgency: Urgency) {
        self.unchecked.insert((urgency, rank));
    }

    /// Makes any number of records due, a slice at a time.
    pub(super) fn make_all_due(&mut self, slots: impl IntoIterator<Item = RecordSlot>) {
        self.backlog.extend(slots);
    }

    /// Has a record reconciled a little later, and stops watching for it until then. The line can be
    /// minutes long, so a pressing one does not join it.
    pub(super) fn defer(&mut self, slot: RecordSlot, urgency: Urgency, now: Moment) {
        if !self.deferred_until.contains_key(&slot) {
            let is_usual = urgency == Urgency::Usual;
            let is_bulky = is_usual && self.bulky.contains(slot);
            let line = if is_bulky { &mut self.bulky.deferred } else { &mut self.deferred };
            let pace = if is_bulky { BULKY_PACE } else { PACE };
            let last = line.last().filter(|_| is_usual);
            let until = last.map_or(now, |(until, _)| *until + pace).max(now + REST);
            line.insert((until, slot));
            self.deferred_until.insert(slot, until);
            self.waits.remove(slot);
        }
    }

    /// Watches what `blockers` lists, for a record that has just been reconciled.
    pub(super) fn wait(&mut self, slot: RecordSlot, blockers: &Blockers) {
        self.waits.insert(slot, blockers);
    }

    /// Takes a record off every list, because it is being reconciled or has ended.
    pub(super) fn remove(&mut self, rank: Rank) {
        let slot = rank.1;
        for urgency in [Urgency::Pressing, Urgency::Early, Urgency::Usual, Urgency::Settled] {
            self.due.remove(&(urgency, rank));
            self.unchecked.remove(&(urgency, rank));
        }
        self.waits.remove(slot);
        self.bulky.remove(slot);
        if let Some(until) = self.deferred_until.remove(&slot) {
            self.deferred.remove(&(until, slot));
            self.bulky.deferred.remove(&(until, slot));
        }
    }

    /// Shows `wake` the records that watch something that `change` concerns.
    pub(super) fn handle_change(
        &mut self,
        change: &Change,
        pool: &Pool,
        wake: impl FnMut(RecordSlot),
    ) {
        self.waits.handle_change(change, pool, wake);
    }

    pub(super) fn handle_block(&mut self) {
        self.backlog.extend(self.waits.handle_block());
        self.next_round_at = Moment::START;
    }

    /// Prepares one turn's calls of [`next`](Self::next).
    pub(super) fn begin_slice(&mut self, catalog: &Catalog, pool: &Pool, now: Moment) {
        let slots = self.backlog.drain(self.backlog.len().saturating_sub(BACKLOG_PER_SLICE)..);
        let ranks =
            slots.filter(|slot| catalog.get(*slot).is_some()).map(|slot| catalog.rank(slot));
        let ranks = ranks.filter(|rank| !self.bulky.make_due(rank.1));
        self.due.extend(ranks.map(|rank| (Urgency::Usual, rank)));
        if self.backlog.is_empty() {
            self.backlog = Vec::new();
        }
        if self.waits.wants_round() && self.next_round_at <= now {
            self.waits.start_round(pool);
            self.next_round_at = now + REST;
        }
    }

    /// The record to reconcile now. The caller must [`remove`](Self::remove) it.
    pub(super) fn next(&mut self, pool: &Pool, can_check: bool, now: Moment) -> Option<RecordSlot> {
        let pressing = self.due.first().filter(|(urgency, _)| *urgency == Urgency::Pressing);
        if let Some((_, (_, slot))) = pressing.or(self.unchecked.first().filter(|_| can_check)) {
            return Some(*slot);
        }
        if self.bulky.gives_way() {
            self.next_usual(pool, now).or_else(|| self.bulky.next(now))
        } else {
            self.bulky.next(now).or_else(|| self.next_usual(pool, now))
        }
    }

    fn next_usual(&mut self, pool: &Pool, now: Moment) -> Option<RecordSlot> {
        if let Some((_, slot)) = self.deferred.first().filter(|(until, _)| *until <= now) {
            return Some(*slot);
        }
        let due = self.due.first().map(|(_, (_, slot))| *slot);
        self.is_rounds_turn = !self.is_rounds_turn;
        if self.is_rounds_turn || due.is_none() {
            self.waits.next_with_room(pool).or(due)
        } else {
            due
        }
    }

    /// Whether any record is to be reconciled as soon as possible.
    pub(super) fn has_due(&self) -> bool {
        !self.due.is_empty() || !self.backlog.is_empty() || self.bulky.has_due()
    }

    /// Whether this record might be reconciled soon even if nothing more changed.
    pub(super) fn may_come_to(&self, slot: RecordSlot) -> bool {
        self.has_due()
            || !self.unchecked.is_empty()
            || self.waits.wants_round()
            || self.waits.is_in_round()
            || self.deferred_until.contains_key(&slot)
    }

    pub(super) fn poll_timeout(&self, can_check: bool) -> Moment {
        if self.has_due() || self.waits.is_in_round() || can_check && !self.unchecked.is_empty() {
            return Moment::START;
        }
        let heads = self.deferred.first().into_iter().chain(self.bulky.deferred.first());
        let deferred = heads.map(|(until, _)| *until).min().unwrap_or(Moment::NEVER);
        if self.waits.wants_round() { deferred.min(self.next_round_at) } else { deferred }
    }
}
