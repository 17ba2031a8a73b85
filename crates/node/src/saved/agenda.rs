//! Which record to offer next, and what each of the others is waiting for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use ferro_chain::Txid;
use ferro_relay::Moment;
use ferro_relay::courier::Priority;

use super::index::{Index, Tag};
use super::shelf::{Slot, Slots};

/// How long a deferred record rests. A rival that is bumped 500 times a second then costs ten
/// refusals a second, and its withdrawal is still noticed within this time.
const REST: Duration = Duration::from_millis(100);
/// The gap between deferred records, for the rival that blocks thousands of them at once.
const PACE: Duration = Duration::from_micros(250);
/// A visit to the records under the floor ends after this many are refused: the pool is full. It
/// is more than one because a small package may fit where a large and better one did not.
const REFUSALS_PER_VISIT: u32 = 32;

/// The records that are not in the pool and should be.
#[derive(Debug)]
pub(super) struct Agenda {
    due: BTreeSet<Rank>,
    parked: BTreeMap<Slot, Parking>,
    // Each parked record is in those of the next four that its `Parking` names.
    watchers: Index,
    under_floor: BTreeSet<Rank>,
    next_block: BTreeSet<Slot>,
    deferred: BTreeSet<(Moment, Slot)>,
    /// The walk down `under_floor`, if one is under way.
    visit: Option<Visit>,
    /// Whether the pool may have made room since the last visit began.
    wants_visit: bool,
    next_visit_at: Moment,
}

/// Orders records best first.
pub(super) type Rank = (Reverse<Priority>, Slot);

/// Everything that could make a refused package acceptable.
#[derive(Debug, Default)]
pub(super) struct Obstacle {
    /// One of these enters or leaves the pool, gains a child, or confirms.
    pub(super) txids: Vec<Txid>,
    /// The pool has room for a chunk of this feerate.
    pub(super) floor: Option<Priority>,
    /// A block arrives.
    pub(super) next_block: bool,
}

#[derive(Debug, Default)]
struct Parking {
    tags: Box<[Tag]>,
    floor: Option<Priority>,
    is_deferred_until: Option<Moment>,
}

#[derive(Debug)]
struct Visit {
    last: Option<Rank>,
    refusals_left: u32,
}

impl Agenda {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            due: BTreeSet::new(),
            parked: BTreeMap::new(),
            watchers: Index::new(seed),
            under_floor: BTreeSet::new(),
            next_block: BTreeSet::new(),
            deferred: BTreeSet::new(),
            visit: None,
            wants_visit: false,
            next_visit_at: Moment::START,
        }
    }

    pub(super) fn add_due(&mut self, rank: Rank) {
        self.due.insert(rank);
    }

    pub(super) fn remove_due(&mut self, rank: Rank) {
        self.due.remove(&rank);
    }

    pub(super) fn park(&mut self, slot: Slot, obstacle: &Obstacle) {
        let mut tags: Vec<Tag> = obstacle.txids.iter().map(|id| self.watchers.tag(id)).collect();
        tags.sort_unstable();
        tags.dedup();
        for tag in &tags {
            self.watchers.insert(*tag, slot);
        }
        if let Some(priority) = obstacle.floor {
            self.under_floor.insert((Reverse(priority), slot));
            if let Some(visit) = &mut self.visit
                && visit.last.is_some_and(|(_, last)| last == slot)
            {
                visit.refusals_left = visit.refusals_left.saturating_sub(1);
            }
        }
        if obstacle.next_block {
            self.next_block.insert(slot);
        }
        let parking = Parking { tags: tags.into(), floor: obstacle.floor, ..Parking::default() };
        self.parked.insert(slot, parking);
    }

    pub(super) fn unpark(&mut self, slot: Slot) {
        let Some(parking) = self.parked.remove(&slot) else { return };
        for tag in parking.tags {
            self.watchers.remove(tag, slot);
        }
        if let Some(priority) = parking.floor {
            self.under_floor.remove(&(Reverse(priority), slot));
        }
        if let Some(until) = parking.is_deferred_until {
            self.deferred.remove(&(until, slot));
        }
        self.next_block.remove(&slot);
    }

    /// Stops watching for a parked record, and gives it a turn a little later instead.
    pub(super) fn defer(&mut self, slot: Slot, now: Moment) {
        if self.parked.get(&slot).is_some_and(|parking| parking.is_deferred_until.is_some()) {
            return;
        }
        self.unpark(slot);
        let last = self.deferred.last().map_or(now, |(until, _)| *until + PACE);
        let until = last.max(now + REST);
        self.deferred.insert((until, slot));
        self.parked.insert(slot, Parking { is_deferred_until: Some(until), ..Parking::default() });
    }

    pub(super) fn has_watchers(&self) -> bool {
        !self.watchers.is_empty()
    }

    /// The records whose obstacle names `txid`, and now and then another.
    pub(super) fn watchers(&self, txid: &Txid) -> Slots {
        self.watchers.find(txid).collect()
    }

    /// Returns the records that wait for a block.
    pub(super) fn handle_block(&mut self) -> BTreeSet<Slot> {
        self.visit = None;
        self.next_visit_at = Moment::START;
        self.handle_room();
        std::mem::take(&mut self.next_block)
    }

    /// The floor may have fallen, or the pool shrunk.
    pub(super) fn handle_room(&mut self) {
        self.wants_visit = !self.under_floor.is_empty();
    }

    /// The record to offer now. The caller changes its state, which takes it off the agenda.
    pub(super) fn next(&mut self, now: Moment, floor: Priority) -> Option<Slot> {
        if let Some((_, slot)) = self.deferred.first().filter(|(until, _)| *until <= now) {
            return Some(*slot);
        }
        let due = self.due.first().copied();
        let Some(candidate) = self.next_under_floor(now, floor) else { return Some(due?.1) };
        if let Some((_, slot)) = due.filter(|due| *due < candidate) {
            return Some(slot);
        }
        self.visit.as_mut()?.last = Some(candidate);
        Some(candidate.1)
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        if !self.due.is_empty() || self.visit.is_some() {
            return Moment::START;
        }
        let deferred = self.deferred.first().map_or(Moment::NEVER, |(until, _)| *until);
        if self.wants_visit { deferred.min(self.next_visit_at) } else { deferred }
    }

    fn next_under_floor(&mut self, now: Moment, floor: Priority) -> Option<Rank> {
        if self.visit.is_none() && self.wants_visit && self.next_visit_at <= now {
            self.visit = Some(Visit { last: None, refusals_left: REFUSALS_PER_VISIT });
            self.wants_visit = false;
            self.next_visit_at = now + REST;
        }
        let visit = self.visit.as_ref()?;
        let start = visit.last.map_or(Bound::Unbounded, Bound::Excluded);
        let next = self.under_floor.range((start, Bound::Unbounded)).next().copied();
        let next = next.filter(|(priority, _)| priority.0 >= floor && visit.refusals_left > 0);
        if next.is_none() {
            self.visit = None;
        }
        next
    }
}
