//! Holds the ended records to their quota, which never refuses a rescue or its abandonment.
//!
//! They are only there to keep late calls and old backups out. So beyond the quota, all but the latest may go.

use std::time::Duration;

use ferro_wire::{Clock, Moment};

use super::catalog::Catalog;
use super::reconciler::Reconciler;
use super::stamps::Timestamp;

/// No router's call is on its way for longer than this minute.
const KEPT: Duration = Duration::from_secs(60);
const SLOTS_PER_SLICE: usize = 4_096;
/// Each costs a read of the disk.
const RECORDS_PER_SLICE: usize = 32;
/// Between two walks over the catalog.
const REST: Duration = Duration::from_secs(1);

pub(super) struct Trimmer {
    quota_bytes: u64,
    next_slot: usize,
    next_at: Moment,
    /// The highest stamp at a moment that is [`KEPT`] ago or more, and the same for a later moment.
    old: Timestamp,
    ageing: (Moment, Timestamp),
}

impl Trimmer {
    pub(super) fn new(quota_bytes: u64) -> Self {
        let (old, ageing) = Default::default();
        Self { quota_bytes, next_slot: 0, next_at: Moment::START, old, ageing }
    }

    pub(super) fn poll_timeout(&self, catalog: &Catalog) -> Moment {
        if catalog.stats().ended_bytes > self.quota_bytes { self.next_at } else { Moment::NEVER }
    }

    pub(super) fn run_slice(&mut self, reconciler: &mut Reconciler, clock: Clock) {
        if self.ageing.0 <= clock.now {
            let next = (clock.now + KEPT, reconciler.records.store.stamps.highest());
            self.old = std::mem::replace(&mut self.ageing, next).1;
        }
        // A stamp may be ahead of the clock that gave it, but is never behind that.
        let old =
            self.old.0.max(Timestamp::at(clock).0.saturating_sub(KEPT.as_micros() as u64 + 1));
        let (end, mut count) = (self.next_slot + SLOTS_PER_SLICE, 0);
        while self.poll_timeout(&reconciler.records.catalog) <= clock.now
            && self.next_slot < end
            && count < RECORDS_PER_SLICE
        {
            let catalog = &reconciler.records.catalog;
            let due = catalog.range(self.next_slot..self.next_slot + 1).find(|(_, entry)| {
                !entry.is_wanted()
                    && entry.submitter.is_named()
                    && catalog.is_committed(entry)
                    && entry.timestamp.0 <= old
            });
            self.next_slot += 1;
            if self.next_slot >= catalog.slot_count() {
                (self.next_slot, self.next_at) = (0, clock.now + REST);
            }
            if let Some((slot, _)) = due {
                reconciler.forget(slot, reconciler.records.get(slot).ok().as_deref());
                count += 1;
            }
        }
    }
}
