//! Bounds the disk that strangers' settled and ended records take, so that those need never shut out a broadcast.
//!
//! They are kept only in case of a reorganization or a late call. Beyond their room, the ones go first that are
//! large and have long been settled.

use std::time::Duration;

use ferro_wire::Moment;

use crate::catalog::{Catalog, Entry};
use crate::context::Context;
use crate::log::Log;
use crate::reconciler::Reconciler;
use crate::settings::SavedSettings;
use crate::trimmer::{RECORDS_PER_SLICE, REST, SLOTS_PER_SLICE};

/// Before the next walk while there is more to do, and while the log has yet to end what was picked.
const PAUSE: Duration = Duration::from_millis(10);

/// Walks round the catalog, and ends each record that costs at least half as much as the worst of the last walk.
pub(super) struct MakingWay {
    room_bytes: u64,
    keep_blocks: u32,
    next_slot: usize,
    next_at: Moment,
    least_cost: u64,
    /// Of those that this walk has passed.
    highest_cost: Option<u64>,
}

impl MakingWay {
    pub(super) fn new(settings: &SavedSettings) -> Self {
        Self {
            room_bytes: settings.stranger_closed_bytes(),
            keep_blocks: settings.keep_blocks,
            next_slot: 0,
            next_at: Moment::START,
            least_cost: u64::MAX,
            highest_cost: None,
        }
    }

    pub(super) fn poll_timeout(&self, catalog: &Catalog) -> Moment {
        if catalog.stats().stranger_closed_bytes > self.room_bytes {
            self.next_at
        } else {
            Moment::NEVER
        }
    }

    /// Every record must have been reconciled since the last block.
    pub(super) fn run_slice(&mut self, reconciler: &mut Reconciler, cx: &Context<'_>) {
        let (now, end, mut count) = (cx.clock.now, self.next_slot + SLOTS_PER_SLICE, 0);
        if self.poll_timeout(&reconciler.records.catalog) > now {
            return;
        }
        if !reconciler.log_requests.buried.is_empty() {
            return self.next_at = now + PAUSE;
        }
        while self.poll_timeout(&reconciler.records.catalog) <= now
            && self.next_slot < end
            && count < RECORDS_PER_SLICE
        {
            let catalog = &reconciler.records.catalog;
            let next = catalog.range(self.next_slot..self.next_slot + 1).next();
            if let Some((slot, entry)) = next
                && let Some(cost) = self.cost(entry, cx)
            {
                self.highest_cost = self.highest_cost.max(Some(cost));
                if cost >= self.least_cost {
                    reconciler.bury(slot, reconciler.records.get(slot).ok().as_deref());
                    count += 1;
                }
            }
            self.next_slot += 1;
            if self.next_slot >= reconciler.records.catalog.slot_count() {
                self.next_slot = 0;
                (self.least_cost, self.next_at) = match self.highest_cost.take() {
                    Some(cost) => (cost / 2, now + PAUSE),
                    None => (u64::MAX, now + REST),
                };
            }
        }
    }

    /// Its size times its depth, if this node may end it. In a group only the leader ends a wanted record.
    fn cost(&self, entry: &Entry, cx: &Context<'_>) -> Option<u64> {
        let decides =
            |log: &&mut dyn Log| entry.serial.is_logged() && (entry.is_idle() || log.may_judge());
        (entry.may_make_way() && cx.log.as_ref().is_none_or(decides)).then(|| {
            let height = entry.state.settled_height().filter(|_| entry.is_wanted());
            let depth =
                height.map_or(self.keep_blocks, |height| cx.tip_height().saturating_sub(height));
            u64::from(entry.disk_bytes) * (u64::from(depth) + 1)
        })
    }
}
