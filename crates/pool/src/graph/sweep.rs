//! Removing a large share of the pool at once.
//!
//! Looking up each entry of a large table misses the cache every time. Past some share it is cheaper
//! to walk the whole table in the order of memory, and ask of each entry whether it stays.

use super::Slot;

/// Visiting an entry in order costs about this many times less than finding one.
const SWEEP_ADVANTAGE: usize = 16;

/// The slots that a sweep removes. At one bit each, they stay in the cache.
pub struct Sweep(Vec<u64>);

impl Sweep {
    /// `None` if `slots` are so few among `total` that they are better removed one by one.
    pub fn plan(slots: impl ExactSizeIterator<Item = Slot> + Clone, total: usize) -> Option<Self> {
        if slots.len() * SWEEP_ADVANTAGE < total {
            return None;
        }
        let mut words = vec![0; slots.clone().max()?.0 as usize / 64 + 1];
        slots.for_each(|Slot(index)| words[index as usize / 64] |= 1 << (index % 64));
        Some(Self(words))
    }

    pub fn removes(&self, Slot(index): Slot) -> bool {
        self.0.get(index as usize / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
    }
}
