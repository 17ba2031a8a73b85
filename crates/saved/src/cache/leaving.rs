//! The new records that have lost their places, and stay until their first sending is over.

use std::collections::BTreeMap;

use ferro_wire::Moment;

use crate::catalog::RecordSlot;
use crate::record::Submitter;
use crate::rotation::Rotation;

/// Stops one owner's calls that outrun the links from filling memory. It is about a full block of payments. All owners
/// together get twice that.
const OWN_BYTES: u64 = if cfg!(test) { 4_000 } else { 128 << 20 };

#[derive(Debug, Default)]
pub(super) struct Leaving(BTreeMap<Submitter, Rotation>);

impl Leaving {
    pub fn begin(&mut self, owner: Submitter, slot: RecordSlot, bytes: u32, now: Moment) {
        self.0.entry(owner).or_insert_with(|| Rotation::new(OWN_BYTES)).begin(slot, bytes, now);
    }

    pub fn contains(&self, owner: Submitter, slot: RecordSlot) -> bool {
        self.0.get(&owner).is_some_and(|own| own.contains(slot))
    }

    pub fn due_at(&self) -> Moment {
        self.0.values().map(Rotation::due_at).min().unwrap_or(Moment::NEVER)
    }

    /// Takes out those that have had their time, and those that there is no room for. Says of each whether it is early.
    pub fn take_ended(&mut self, now: Moment) -> Vec<(RecordSlot, bool)> {
        let is_full = self.0.values().map(Rotation::bytes).sum::<u64>() > 2 * OWN_BYTES;
        let share_bytes = if is_full { 2 * OWN_BYTES / self.0.len() as u64 } else { OWN_BYTES };
        let mut ended = Vec::new();
        self.0.retain(|_, own| {
            while let is_early = now < own.due_at()
                && (!is_early || own.is_full() || own.bytes() > share_bytes)
                && let Some(slot) = own.end_oldest()
            {
                ended.push((slot, is_early));
            }
            own.due_at() != Moment::NEVER
        });
        ended
    }
}
