//! The slow pass over the waiting records and the ladders, which turns a missed wake-up into a delay.

use std::time::Duration;

use ferro_wire::Moment;
use ferro_wire::courier::Priority;

use super::catalog::{Catalog, RecordSlot, State};
use super::record::RecordKind;

const PERIOD: Duration = Duration::from_secs(1);
/// The most slots that are passed in each period: about a fifth of a millisecond.
const SLOTS_PER_PERIOD: usize = 32_768;
/// A payment that paid less than the floor is reconciled in one lap of this many. When blocks are scarce
/// nearly all that wait are such, and only a new relative could have helped them.
const LAPS_PER_LONG_SHOT: u32 = 8;

/// Goes round the catalog, for ever.
#[derive(Debug)]
pub(super) struct Rechecker {
    records_per_period: usize,
    position: usize,
    laps: u32,
    /// The records of this period that have yet to be reconciled.
    picked: Vec<RecordSlot>,
    next_period_at: Moment,
}

impl Rechecker {
    pub(super) fn new(records_per_s: u32) -> Self {
        Self {
            records_per_period: records_per_s as usize,
            position: 0,
            laps: 0,
            picked: Vec::new(),
            next_period_at: Moment::START,
        }
    }

    /// The next record to reconcile, if it is time. It may have ended since it was picked.
    pub(super) fn next(
        &mut self,
        catalog: &Catalog,
        floor: Priority,
        now: Moment,
    ) -> Option<RecordSlot> {
        if self.picked.is_empty() && self.next_period_at <= now {
            self.next_period_at = now + PERIOD;
            self.pick(catalog, floor);
        }
        self.picked.pop()
    }

    pub(super) fn poll_timeout(&self, has_records: bool) -> Moment {
        match self.picked.is_empty() {
            false => Moment::START,
            true if has_records && self.records_per_period > 0 => self.next_period_at,
            true => Moment::NEVER,
        }
    }

    fn pick(&mut self, catalog: &Catalog, floor: Priority) {
        let end = catalog.slot_count().min(self.position + SLOTS_PER_PERIOD);
        let mut passed = 0;
        while self.position < end && passed < self.records_per_period {
            let found = catalog.range(self.position..self.position + 1).find(|(_, entry)| {
                entry.is_open()
                    && (entry.state == State::Waiting || entry.kind == RecordKind::Ladder)
            });
            if let Some((slot, it)) = found {
                let is_long_shot = it.kind == RecordKind::Payment && it.priority < floor;
                let has_turn = self.laps == self.position as u32 % LAPS_PER_LONG_SHOT;
                self.picked.extend((has_turn || !is_long_shot).then_some(slot));
                passed += 1;
            }
            self.position += 1;
        }
        if self.position == catalog.slot_count() {
            (self.position, self.laps) = (0, (self.laps + 1) % LAPS_PER_LONG_SHOT);
        }
    }
}
