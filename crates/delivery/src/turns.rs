//! A queue of parcels in which the best go first, and yet every one gets its turn.

use std::collections::BTreeSet;
use std::ops::Bound;

use ferro_wire::courier::ParcelId;

/// Half of all that is spent goes to the best parcel, and half to each in turn. So a counterparty
/// that keeps putting a large, well-paying parcel back at the front cannot starve the others.
#[derive(Debug, Default)]
pub(super) struct Turns {
    waiting: BTreeSet<ParcelId>,
    /// The last that was taken in turn.
    last: Option<ParcelId>,
    /// How much more has been spent on the best than on those.
    lead: i64,
}

impl Turns {
    pub(super) fn insert(&mut self, id: ParcelId) {
        self.waiting.insert(id);
    }

    pub(super) fn remove(&mut self, id: ParcelId) {
        self.waiting.remove(&id);
    }

    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Takes the parcel whose turn it is. `cost` says what serving one takes.
    pub(super) fn pop(&mut self, cost: impl FnOnce(ParcelId) -> u64) -> Option<ParcelId> {
        let mut id = *self.waiting.first()?;
        if self.lead > 0 {
            let start = self.last.map_or(Bound::Unbounded, Bound::Excluded);
            id = self.waiting.range((start, Bound::Unbounded)).next().copied().unwrap_or(id);
            self.last = Some(id);
            self.lead -= cost(id).cast_signed();
        } else {
            self.lead += cost(id).cast_signed();
        }
        self.waiting.remove(&id);
        Some(id)
    }
}
