//! Holds each owner's ended records to its quota, and all of them to the node's.
//!
//! They are only there to keep late calls and old backups out, so the oldest go first. Whoever has less than an equal
//! share of the node's quota loses none for another's sake.

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_wire::{Clock, Moment};

use super::catalog::{Catalog, RecordSlot};
use super::context::Context;
use super::reconciler::Reconciler;
use super::record::Submitter;
use super::stamps::Timestamp;

/// No router's call is on its way for longer than this minute.
const KEPT: Duration = Duration::from_secs(60);
/// Each costs a read of the disk.
const RECORDS_PER_SLICE: usize = 32;
/// How long it waits for records to age.
const REST: Duration = Duration::from_secs(1);

pub(super) struct Trimmer {
    quota_bytes: u64,
    next_at: Moment,
    /// The highest stamp at a moment that is [`KEPT`] ago or more, and the same for a later moment.
    old: Timestamp,
    ageing: (Moment, Timestamp),
}

impl Trimmer {
    pub(super) fn new(quota_bytes: u64) -> Self {
        let (old, ageing) = Default::default();
        Self { quota_bytes, next_at: Moment::START, old, ageing }
    }

    pub(super) fn poll_timeout(&self, catalog: &Catalog) -> Moment {
        let is_over = self.is_node_over(catalog) || !catalog.usages.overflowing().is_empty();
        if is_over { self.next_at } else { Moment::NEVER }
    }

    pub(super) fn run_slice(&mut self, reconciler: &mut Reconciler, cx: &Context<'_>) {
        let clock = cx.clock;
        if self.ageing.0 <= clock.now {
            let next = (clock.now + KEPT, reconciler.records.store.stamps.highest());
            self.old = std::mem::replace(&mut self.ageing, next).1;
        }
        let (old, catalog) = (self.old.max(old_by_the_clock(clock)), &reconciler.records.catalog);
        let owners = match self.is_node_over(catalog) {
            true => Vec::from_iter(catalog.usages.ended().keys().copied()),
            false => Vec::from_iter(catalog.usages.overflowing().iter().copied()),
        };
        let mut count = 0;
        for owner in owners {
            while let Some(slot) = self.next_of(owner, old, &reconciler.records.catalog) {
                if count == RECORDS_PER_SLICE {
                    return self.next_at = clock.now;
                }
                if !reconciler.forget_early(slot, cx.chain) {
                    break;
                }
                count += 1;
            }
        }
        self.next_at = clock.now + REST;
    }

    fn is_node_over(&self, catalog: &Catalog) -> bool {
        catalog.stats().ended_bytes > target_bytes(self.quota_bytes)
    }

    /// The record that `owner` is to lose now, if any. Those up to the stamp `old` have had their minute.
    fn next_of(&self, owner: Submitter, old: Timestamp, catalog: &Catalog) -> Option<RecordSlot> {
        let usages = &catalog.usages;
        let (ended, bytes) = (usages.ended().get(&owner)?, usages.of(owner).ended_bytes);
        let share_bytes = target_bytes(self.quota_bytes) / usages.ended().len() as u64;
        let crowds_others = self.is_node_over(catalog) && bytes > share_bytes;
        if !crowds_others && !usages.overflowing().contains(&owner) {
            return None;
        }
        let oldest = |all: &BTreeSet<(Timestamp, RecordSlot)>| {
            all.iter().copied().find(|(_, slot)| catalog.is_committed(&catalog[*slot]))
        };
        let (record, abandonment) = (oldest(&ended.records), oldest(&ended.abandonments));
        let aged = record.into_iter().chain(abandonment).min().filter(|(stamp, _)| *stamp <= old);
        // In a minute an account could write gigabytes. Its abandonments stay, and still stop its late calls.
        let is_pressed = !owner.is_trusted()
            && (usages.allowance(owner).is_some_and(|own| bytes > own.most_ended_bytes())
                || crowds_others && catalog.stats().ended_bytes > self.quota_bytes / 16 * 11);
        aged.or(record.filter(|_| is_pressed)).map(|(_, slot)| slot)
    }
}

/// What is left of a quota of ended records. Payments are refused from three quarters of it, so this is less.
pub(super) fn target_bytes(quota_bytes: u64) -> u64 {
    quota_bytes / 8 * 5
}

/// A stamp may be ahead of the clock that gave it, but is never behind that. So all up to this are over a minute old.
pub(super) fn old_by_the_clock(clock: Clock) -> Timestamp {
    Timestamp(Timestamp::at(clock).0.saturating_sub(KEPT.as_micros() as u64 + 1))
}
