//! Which of the records that only this pool's floor keeps out are pushed on again after a block.
//!
//! No pool here has them for a neighbour to find, so without a courier nothing else would send them.

use std::collections::BTreeSet;

use ferro_wire::courier::Priority;

use super::catalog::{Entry, RecordSlot, State};
use super::records::Records;

/// This many of the best are pushed after each block, and as many others in turn. More would be a flood.
const PER_BLOCK: usize = 64;
/// The most slots that are passed in search of those: about a fifth of a millisecond.
const SLOTS_PER_BLOCK: usize = 32_768;

/// The records that are pushed at their next look.
#[derive(Debug, Default)]
pub(super) struct Pushes {
    owed: BTreeSet<RecordSlot>,
    position: usize,
}

impl Pushes {
    /// Picks among those that beat `price`. Each needs a look.
    pub(super) fn pick(&mut self, records: &Records, price: Priority) -> Vec<RecordSlot> {
        let Records { catalog, cache, .. } = records;
        let is_stranded = |it: &Entry| {
            it.is_open() && it.state == State::Waiting && it.is_under_floor && it.priority >= price
        };
        let best = cache.best_waiting().take_while(|slot| catalog[*slot].priority >= price);
        self.owed = best.filter(|slot| is_stranded(&catalog[*slot])).take(PER_BLOCK).collect();
        let most = self.owed.len() + PER_BLOCK;
        for _ in 0..SLOTS_PER_BLOCK.min(catalog.slot_count()) {
            if self.owed.len() == most {
                break;
            }
            self.position = (self.position + 1) % catalog.slot_count();
            let found = catalog.range(self.position..self.position + 1);
            self.owed.extend(found.filter(|(_, it)| is_stranded(it)).map(|(slot, _)| slot));
        }
        self.owed.iter().copied().collect()
    }

    /// Whether this record was picked, and has not had its look since.
    pub(super) fn take(&mut self, slot: RecordSlot) -> bool {
        self.owed.remove(&slot)
    }
}
