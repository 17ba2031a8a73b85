//! The totals that the catalog keeps of each account's records.

use std::collections::{BTreeMap, BTreeSet};

use ferro_wire::Clock;

use super::RecordSlot;
use super::entry::{Entry, State};
use crate::account::BYTES_PER_SAT;
use crate::record::RecordKind;
use crate::stamps::Timestamp;
use crate::trimmer::{old_by_the_clock, target_bytes};
use crate::{Allowance, Submitter, Usage};

#[derive(Debug, Default)]
pub(crate) struct Usages {
    by_owner: BTreeMap<Submitter, Usage>,
    /// What each slot's record has paid, while it is confirmed.
    paid_sat: Vec<u64>,
    /// That of each named account's latest call to this node. A member that has never led knows none.
    allowances: BTreeMap<Submitter, Allowance>,
    /// Only for the owners that have any.
    ended: BTreeMap<Submitter, Ended>,
    /// Those whose ended records are beyond the trimmer's target for their own quota.
    overflowing: BTreeSet<Submitter>,
}

/// What no client wants any more, oldest first.
#[derive(Debug, Default)]
pub(crate) struct Ended {
    pub records: BTreeSet<(Timestamp, RecordSlot)>,
    pub abandonments: BTreeSet<(Timestamp, RecordSlot)>,
}

impl Usages {
    pub fn of(&self, owner: Submitter) -> Usage {
        self.by_owner.get(&owner).copied().unwrap_or_default()
    }

    /// The same, without ended records of which the trimmer is about to forget some. A new leader has yet to.
    pub fn charged_to(&self, owner: Submitter, clock: Clock) -> Usage {
        let mut usage = self.of(owner);
        let Some(Ended { records, abandonments }) = self.ended.get(&owner) else { return usage };
        let has_old = |all: &BTreeSet<(Timestamp, _)>| {
            all.first().is_some_and(|(stamp, _)| *stamp <= old_by_the_clock(clock))
        };
        if has_old(abandonments) {
            (usage.ended_bytes, usage.abandonment_bytes) = (0, 0);
        } else if has_old(records) {
            usage.ended_bytes = 0;
        }
        usage
    }

    pub fn owners(&self) -> impl Iterator<Item = Submitter> {
        self.by_owner.keys().copied()
    }

    pub fn allowance(&self, owner: Submitter) -> Option<Allowance> {
        self.allowances.get(&owner).copied()
    }

    pub fn note_allowance(&mut self, owner: Submitter, allowance: Option<Allowance>) {
        if allowance.is_some_and(|new| self.allowances.insert(owner, new) != Some(new)) {
            self.note_overflow(owner);
        }
    }

    pub fn ended(&self) -> &BTreeMap<Submitter, Ended> {
        &self.ended
    }

    pub fn overflowing(&self) -> &BTreeSet<Submitter> {
        &self.overflowing
    }

    /// Adds a wallet's record, or takes it away. As for the node's quota, an unjudged one takes no room.
    pub(super) fn count(&mut self, (slot, entry): (RecordSlot, &Entry), sign: i64) {
        let usage = self.by_owner.entry(entry.submitter).or_default();
        let add = |sum: &mut u64, count: u64| *sum = sum.strict_add_signed(sign * count as i64);
        let bytes = u64::from(entry.disk_bytes);
        let paid_sat = self.paid_sat.get(slot.index()).copied().unwrap_or(0);
        // An import may claim any fee.
        usage.fees_sat = usage.fees_sat.wrapping_add(paid_sat.wrapping_mul(sign as u64));
        if !entry.is_wanted() {
            add(&mut usage.ended_bytes, bytes);
            if entry.kind == RecordKind::Abandonment {
                add(&mut usage.abandonment_bytes, bytes);
            }
            return self.file_ended((slot, entry), sign > 0);
        }
        let (live_bytes, unpaid_bytes) = match entry.was_armed {
            true => (&mut usage.armed_bytes, &mut usage.unpaid_armed_bytes),
            false => (&mut usage.open_bytes, &mut usage.unpaid_bytes),
        };
        if entry.is_open() {
            add(&mut usage.open, 1);
            add(live_bytes, if entry.state == State::Unjudged { 0 } else { bytes });
        } else {
            add(&mut usage.settled, 1);
            add(unpaid_bytes, bytes.saturating_sub(paid_sat.saturating_mul(BYTES_PER_SAT)));
        }
    }

    pub(super) fn set_paid(&mut self, (slot, entry): (RecordSlot, &Entry), paid_sat: u64) {
        let at = slot.index();
        if entry.submitter.is_named() && self.paid_sat.get(at).copied().unwrap_or(0) != paid_sat {
            self.count((slot, entry), -1);
            self.paid_sat.resize(self.paid_sat.len().max(at + 1), 0);
            self.paid_sat[at] = paid_sat;
            self.count((slot, entry), 1);
        }
    }

    fn file_ended(&mut self, (slot, entry): (RecordSlot, &Entry), is_added: bool) {
        let Ended { records, abandonments } = self.ended.entry(entry.submitter).or_default();
        let own =
            if entry.kind == RecordKind::Abandonment { &mut *abandonments } else { &mut *records };
        let key = (entry.timestamp, slot);
        _ = if is_added { own.insert(key) } else { own.remove(&key) };
        if records.is_empty() && abandonments.is_empty() {
            self.ended.remove(&entry.submitter);
        }
        self.note_overflow(entry.submitter);
    }

    fn note_overflow(&mut self, owner: Submitter) {
        let Some(allowance) = self.allowance(owner) else { return };
        _ = match self.of(owner).ended_bytes > target_bytes(allowance.ended_quota_bytes()) {
            true => self.overflowing.insert(owner),
            false => self.overflowing.remove(&owner),
        };
    }
}
