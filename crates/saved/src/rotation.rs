//! The waiting records for which the cache has no lasting room take turns in it, so that the builders
//! are asked about every one.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ferro_wire::Moment;

use super::catalog::RecordSlot;

/// Long enough for a payment to go by courier, and for the builders to answer.
pub(super) const STAY: Duration = Duration::from_secs(12);

/// The records that are in memory for a while, whatever their rank.
#[derive(Debug, Default)]
pub(super) struct Rotation {
    slots: BTreeSet<RecordSlot>,
    /// Each with its size and when it may be sent away, oldest first.
    order: VecDeque<(RecordSlot, u32, Moment)>,
    bytes: u64,
    room_bytes: u64,
}

impl Rotation {
    pub(super) fn new(room_bytes: u64) -> Self {
        Self { room_bytes, ..Self::default() }
    }

    pub(super) fn is_full(&self) -> bool {
        self.bytes >= self.room_bytes
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(super) fn contains(&self, slot: RecordSlot) -> bool {
        self.slots.contains(&slot)
    }

    /// When one more may begin.
    pub(super) fn room_at(&self) -> Moment {
        self.order.front().filter(|_| self.is_full()).map_or(Moment::START, |oldest| oldest.2)
    }

    pub(super) fn begin(&mut self, slot: RecordSlot, bytes: u32, now: Moment) {
        if self.slots.insert(slot) {
            self.order.push_back((slot, bytes, now + STAY));
            self.bytes += u64::from(bytes);
        }
    }

    /// When the oldest has had its time.
    pub(super) fn due_at(&self) -> Moment {
        self.order.front().map_or(Moment::NEVER, |oldest| oldest.2)
    }

    pub(super) fn end_oldest(&mut self) -> Option<RecordSlot> {
        let (slot, bytes, _) = self.order.pop_front()?;
        self.slots.remove(&slot);
        self.bytes -= u64::from(bytes);
        Some(slot)
    }
}
