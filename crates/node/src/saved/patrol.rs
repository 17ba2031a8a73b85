//! The slow pass over the waiting records and the ladders, which turns a missed wake-up into a delay.

use std::time::Duration;

use ferro_relay::Moment;

use super::catalog::{Catalog, Slot, State};
use super::record::RecordKind;

const PERIOD: Duration = Duration::from_secs(1);
/// The most slots that are passed in each period: about a fifth of a millisecond.
const SLOTS_PER_PERIOD: usize = 32_768;

/// Goes round the catalog, for ever.
#[derive(Debug)]
pub(super) struct Patrol {
    records_per_period: usize,
    position: usize,
    /// The records of this period that have yet to be looked at.
    picked: Vec<Slot>,
    next_period_at: Moment,
}

impl Patrol {
    pub(super) fn new(records_per_s: u32) -> Self {
        Self {
            records_per_period: records_per_s as usize,
            position: 0,
            picked: Vec::new(),
            next_period_at: Moment::START,
        }
    }

    /// The next record to look at, if it is time. It may have ended since it was picked.
    pub(super) fn next(&mut self, catalog: &Catalog, now: Moment) -> Option<Slot> {
        if self.picked.is_empty() && self.next_period_at <= now {
            self.next_period_at = now + PERIOD;
            self.pick(catalog);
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

    fn pick(&mut self, catalog: &Catalog) {
        let end = catalog.slot_count().min(self.position + SLOTS_PER_PERIOD);
        while self.position < end && self.picked.len() < self.records_per_period {
            let found = catalog.range(self.position..self.position + 1).filter(|(_, it)| {
                it.is_open() && (it.state == State::Waiting || it.kind == RecordKind::Ladder)
            });
            self.picked.extend(found.map(|(slot, _)| slot));
            self.position += 1;
        }
        if self.position == catalog.slot_count() {
            self.position = 0;
        }
    }
}
