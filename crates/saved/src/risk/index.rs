//! The open records that somebody depends on, by what they pay and by when they are due.
//!
//! The price and the tip are marks in those two orders. Moving one costs only the records that it passes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use ferro_wire::Moment;
use ferro_wire::courier::Priority;

use super::Hazard;
use crate::catalog::{Entry, RecordSlot};
use crate::record::{PackageId, Submitter};

/// Stands for no deadline, so that those without one come last.
const NEVER: u32 = u32::MAX;

/// Orders those at risk in the same way on every member of a group.
pub(super) type Place = (u32, PackageId);

/// What was last found of one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Standing {
    /// What the worst chunk of its goal pays.
    pub bid: Priority,
    /// What keeps it out of this node's pool, other than the floor.
    pub own_hazard: Option<Hazard>,
    /// The same, once the builders' answers are counted.
    pub hazard: Option<Hazard>,
    pub deadline_height: Option<u32>,
}

#[derive(Clone, Copy, Debug)]
struct Filed {
    id: PackageId,
    owner: Submitter,
    standing: Standing,
    is_missed: bool,
    /// Whether a label or a deadline asks for a warning, and whether it is in line for one.
    is_heeded: bool,
    is_in_line: bool,
    /// The low bits of the tip's height at its last warning.
    warned_at: Option<u8>,
}

#[derive(Debug, Default)]
pub(crate) struct Risks {
    by_slot: Vec<Option<Filed>>,
    by_bid: BTreeSet<(Priority, RecordSlot)>,
    /// Those before this are under the price.
    mark: (Priority, RecordSlot),
    /// Those with deadlines that they have yet to miss, and those that have.
    due: BTreeSet<(u32, RecordSlot)>,
    missed: BTreeSet<(u32, RecordSlot)>,
    at_risk: BTreeSet<(Place, RecordSlot)>,
    /// The same for each account, and how many of its own are at risk and have missed their deadlines.
    by_owner: BTreeSet<(Submitter, Place, RecordSlot)>,
    counts: BTreeMap<Submitter, (usize, usize)>,
    /// The heeded ones that have come to be at risk, and when. A record is here at most once.
    line: VecDeque<(Moment, RecordSlot)>,
    pub(super) review: Review,
}

/// Where the background work stands.
#[derive(Debug, Default)]
pub(super) struct Review {
    pub next_at: Moment,
    /// The last record that was revisited.
    pub revisited: Option<(Priority, RecordSlot)>,
    /// The tip at the last line in the log, and how many lines that has had.
    pub logged: (u32, u32),
}

impl Risks {
    pub(super) fn is_empty(&self) -> bool {
        self.by_bid.is_empty()
    }

    pub(super) fn standing(&self, slot: RecordSlot) -> Option<Standing> {
        self.get(slot).map(|filed| filed.standing)
    }

    /// Why a record is at risk, if it is.
    pub(super) fn hazard(&self, slot: RecordSlot) -> Option<Hazard> {
        let Filed { standing, is_missed, .. } = self.get(slot)?;
        let is_cheap = (standing.bid, slot) < self.mark;
        match standing.hazard {
            None | Some(Hazard::Refused) if is_cheap => Some(Hazard::UnderPrice),
            hazard => hazard.or(is_missed.then_some(Hazard::Late)),
        }
    }

    pub(super) fn file(
        &mut self,
        (slot, entry): (RecordSlot, &Entry),
        standing: Standing,
        is_heeded: bool,
        now: Moment,
    ) {
        let new = Filed {
            id: entry.id,
            owner: entry.submitter,
            standing,
            is_missed: false,
            is_heeded,
            is_in_line: false,
            warned_at: None,
        };
        let new = match self.get(slot) {
            Some(old) if (old.standing, old.is_heeded) == (standing, is_heeded) => return,
            Some(old) => Filed {
                is_missed: old.is_missed
                    && old.standing.deadline_height == standing.deadline_height,
                is_in_line: old.is_in_line,
                warned_at: old.warned_at,
                ..new
            },
            None => new,
        };
        self.replace(slot, new, now);
    }

    /// The record is no longer open, or its goal has confirmed.
    pub(crate) fn remove(&mut self, slot: RecordSlot) {
        let Some(old) = self.by_slot.get_mut(slot.index()).and_then(Option::take) else { return };
        self.by_bid.remove(&(old.standing.bid, slot));
        self.set_listed((slot, &old), false);
        if let Some(height) = old.standing.deadline_height {
            (if old.is_missed { &mut self.missed } else { &mut self.due }).remove(&(height, slot));
        }
    }

    /// Moves the price past at most `limit` records. Returns whether it has arrived.
    pub(super) fn follow_price(&mut self, price: Priority, limit: usize, now: Moment) -> bool {
        let goal = (price, RecordSlot::default());
        let between = self.by_bid.range(self.mark.min(goal)..self.mark.max(goal)).copied();
        let (passed, mark) = if self.mark < goal {
            let mut passed = Vec::from_iter(between.take(limit + 1));
            let next = (passed.len() > limit).then(|| passed.pop()).flatten();
            (passed, next)
        } else {
            let passed = Vec::from_iter(between.rev().take(limit));
            let last = passed.last().copied().filter(|_| passed.len() == limit);
            (passed, last)
        };
        self.mark = mark.unwrap_or(goal);
        passed.into_iter().for_each(|(_, slot)| self.sort(slot, now));
        self.mark == goal
    }

    /// A record whose deadline is on the wrong side of this tip, and whether it seems to have missed that.
    pub(super) fn next_crossed(&self, tip_height: u32) -> Option<(RecordSlot, bool)> {
        let passed = self.due.first().filter(|(height, _)| *height <= tip_height);
        let undone = self.missed.last().filter(|(height, _)| *height > tip_height);
        passed.map(|(_, slot)| (*slot, true)).or(undone.map(|(_, slot)| (*slot, false)))
    }

    pub(super) fn set_missed(&mut self, slot: RecordSlot, is_missed: bool, now: Moment) {
        if let Some(old) = self.get(slot) {
            self.replace(slot, Filed { is_missed, ..old }, now);
        }
    }

    /// Takes a record off the line if it has been there since `since`.
    pub(super) fn next_in_line(&mut self, since: Moment) -> Option<RecordSlot> {
        self.line.pop_front_if(|(at, _)| *at <= since).map(|(_, slot)| slot)
    }

    /// Whether one that was taken off the line is to be warned of. That happens at most once at each tip.
    pub(super) fn take_warning(&mut self, slot: RecordSlot, tip_height: u32) -> bool {
        let is_at_risk = self.hazard(slot).is_some_and(|hazard| hazard != Hazard::Late);
        let Some(Some(filed)) = self.by_slot.get_mut(slot.index()) else { return false };
        let height = tip_height as u8;
        std::mem::take(&mut filed.is_in_line)
            && is_at_risk
            && filed.warned_at.replace(height) != Some(height)
    }

    /// The worst of those at risk that come after a place: of one account, or else of all.
    pub(super) fn after(
        &self,
        place: Option<Place>,
        owner: Option<Submitter>,
    ) -> Option<(Place, RecordSlot)> {
        let (place, slot) =
            place.map_or(((0, PackageId(0)), RecordSlot::default()), |it| (it, RecordSlot::LAST));
        let Some(owner) = owner else { return self.at_risk.range((place, slot)..).next().copied() };
        let next = self.by_owner.range((owner, place, slot)..).next();
        next.filter(|it| it.0 == owner).map(|(_, place, slot)| (*place, *slot))
    }

    /// The next few after `key` in the order of their bids, whether or not they are at risk.
    pub(super) fn in_turn(
        &self,
        key: Option<(Priority, RecordSlot)>,
    ) -> impl Iterator<Item = (Priority, RecordSlot)> {
        self.by_bid
            .range((key.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
            .copied()
    }

    /// How many are at risk, and how many of those have missed their deadlines.
    pub(super) fn counts(&self, owner: Option<Submitter>) -> (usize, usize) {
        let own = |owner| self.counts.get(&owner).copied().unwrap_or_default();
        owner.map_or((self.at_risk.len(), self.missed.len()), own)
    }

    fn get(&self, slot: RecordSlot) -> Option<Filed> {
        *self.by_slot.get(slot.index())?
    }

    fn replace(&mut self, slot: RecordSlot, new: Filed, now: Moment) {
        // One that stays at risk is not warned of again.
        let is_known = self.hazard(slot).is_some() && self.get(slot).is_some_and(|it| it.is_heeded);
        self.remove(slot);
        if self.by_slot.len() <= slot.index() {
            self.by_slot.resize(slot.index() + 1, None);
        }
        self.by_slot[slot.index()] = Some(new);
        self.by_bid.insert((new.standing.bid, slot));
        if let Some(height) = new.standing.deadline_height {
            (if new.is_missed { &mut self.missed } else { &mut self.due }).insert((height, slot));
        }
        if self.hazard(slot).is_some() {
            self.set_listed((slot, &new), true);
            (!is_known).then(|| self.line_up(slot, now));
        }
    }

    /// Puts a record among those at risk, or takes it out, now that the price has passed it.
    fn sort(&mut self, slot: RecordSlot, now: Moment) {
        let Some(filed) = self.get(slot) else { return };
        let is_at_risk = self.hazard(slot).is_some();
        if self.set_listed((slot, &filed), is_at_risk) && is_at_risk {
            self.line_up(slot, now);
        }
    }

    /// Returns whether that has changed anything.
    fn set_listed(&mut self, (slot, filed): (RecordSlot, &Filed), is_listed: bool) -> bool {
        let (key, own_key) = ((filed.place(), slot), (filed.owner, filed.place(), slot));
        let has_changed = match is_listed {
            true => self.at_risk.insert(key) && self.by_owner.insert(own_key),
            false => self.at_risk.remove(&key) && self.by_owner.remove(&own_key),
        };
        if has_changed {
            let (sign, (all, missed)) =
                (if is_listed { 1 } else { -1 }, self.counts.entry(filed.owner).or_default());
            *all = all.strict_add_signed(sign);
            *missed = missed.strict_add_signed(sign * isize::from(filed.is_missed));
        }
        has_changed
    }

    fn line_up(&mut self, slot: RecordSlot, now: Moment) {
        let filed = self.by_slot[slot.index()].as_mut().filter(|it| it.is_heeded);
        if filed.is_some_and(|filed| !std::mem::replace(&mut filed.is_in_line, true)) {
            self.line.push_back((now, slot));
        }
    }
}

impl Filed {
    fn place(&self) -> Place {
        (self.standing.deadline_height.unwrap_or(NEVER), self.id)
    }
}
