//! The waiting records for which the cache has no lasting room take turns in it, so that the builders
//! are asked about every one.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ferro_wire::Moment;

use super::catalog::RecordSlot;

/// Long enough for a payment to go by courier, and for the builders to answer.
const STAY: Duration = Duration::from_secs(12);
/// Their size on disk, beyond which the next must wait. That is enough for the rechecker's usual pace.
const BYTES: u64 = 4 << 20;

/// The records that are in memory for a while, whatever their rank.
#[derive(Debug, Default)]
pub(super) struct Rotation {
    slots: BTreeSet<RecordSlot>,
    /// Each with its size and when it may be sent away, oldest first.
    order: VecDeque<(RecordSlot, u32, Moment)>,
    bytes: u64,
}

impl Rotation {
    pub(super) fn contains(&self, slot: RecordSlot) -> bool {
        self.slots.contains(&slot)
    }

    /// When one more may begin.
    pub(super) fn room_at(&self) -> Moment {
        self.order.front().filter(|_| self.bytes >= BYTES).map_or(Moment::START, |oldest| oldest.2)
    }

    pub(super) fn begin(&mut self, slot: RecordSlot, bytes: u32, now: Moment) {
        if self.slots.insert(slot) {
            self.order.push_back((slot, bytes, now + STAY));
            self.bytes += u64::from(bytes);
        }
    }

    /// Ends the oldest, if it has had its time and its room is needed.
    pub(super) fn end_one(&mut self, now: Moment) -> Option<RecordSlot> {
        let (slot, bytes, _) =
            self.order.pop_front_if(|oldest| self.bytes >= BYTES && oldest.2 <= now)?;
        self.slots.remove(&slot);
        self.bytes -= u64::from(bytes);
        Some(slot)
    }
}
