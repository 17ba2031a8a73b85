//! Which armed row is checked next. One that is due never waits for a walk over the others.

use std::collections::BTreeSet;

use ferro_chain::Tip;

use super::armed::Lock;
use super::slots::{RowSlot, RowSlotSet};
use super::table::Table;

/// Rows by the height, and by the median time, at which they are due.
type Calendar = [BTreeSet<(u32, RowSlot)>; 2];

#[derive(Default)]
pub(super) struct Alarms {
    locks: Calendar,
    /// Those that have yet to be checked since a start or a reorganization. The nearest go first.
    unsure: Calendar,
    /// By the height at which the spend of their funding is buried.
    burials: BTreeSet<(u32, RowSlot)>,
    /// Those whose height has come. One block can bury millions, and none is urgent.
    buried: RowSlotSet,
    /// The two kinds of unsure rows take turns with the table's unchecked ones.
    turn: usize,
}

impl Alarms {
    pub fn set(&mut self, lock: Lock, slot: RowSlot) {
        let (clock, at) = place_of(lock);
        self.locks[clock].insert((at, slot));
    }

    pub fn set_burial(&mut self, height: u32, slot: RowSlot) {
        self.burials.insert((height, slot));
    }

    /// After a reorganization, any lock may end sooner, and any funding be unspent.
    pub fn ring(&mut self, tip: Tip, is_reorganization: bool, table: &mut Table) {
        let clocks = self.locks.iter_mut().zip(&mut self.unsure);
        for ((locks, unsure), now) in clocks.zip([tip.height, tip.median_time]) {
            take_due(locks, now).for_each(|slot| table.woken.insert(slot));
            if is_reorganization {
                unsure.append(locks);
            }
        }
        let height = if is_reorganization { u32::MAX } else { tip.height };
        take_due(&mut self.burials, height).for_each(|slot| self.buried.insert(slot));
    }

    pub fn has_checks(&self, table: &Table) -> bool {
        [&table.woken, &table.unchecked_armed, &self.buried].iter().any(|set| !set.is_empty())
            || self.unsure.iter().any(|unsure| !unsure.is_empty())
            || !table.new_locks.is_empty()
    }

    /// Gives the table's new rows their places. Every start does this again, so the scan's mark need not wait for them.
    pub fn take_new_locks(&mut self, table: &mut Table) {
        let mut new = [Vec::new(), Vec::new()];
        for (slot, lock) in std::mem::take(&mut table.new_locks) {
            let (clock, at) = place_of(lock);
            table.unchecked_armed.remove(slot);
            new[clock].push((at, slot));
        }
        for (unsure, new) in self.unsure.iter_mut().zip(new) {
            // A tree is much quicker to build at once.
            if unsure.is_empty() { *unsure = BTreeSet::from_iter(new) } else { unsure.extend(new) }
        }
    }

    pub fn next_check(&mut self, table: &mut Table) -> Option<RowSlot> {
        let in_turn = |_| {
            self.turn = (self.turn + 1) % 3;
            match self.unsure.get_mut(self.turn) {
                Some(unsure) => unsure.pop_first().map(|(_, slot)| slot),
                None => table.unchecked_armed.pop_first(),
            }
        };
        let woken = table.woken.pop_first();
        woken.or_else(|| (0..3).find_map(in_turn)).or_else(|| self.buried.pop_first())
    }
}

fn place_of(lock: Lock) -> (usize, u32) {
    match lock {
        Lock::Height(height) => (0, height),
        Lock::MedianTime(time) => (1, time),
    }
}

fn take_due(alarms: &mut BTreeSet<(u32, RowSlot)>, now: u32) -> impl Iterator<Item = RowSlot> {
    let later = alarms.split_off(&(now, RowSlot::END));
    std::mem::replace(alarms, later).into_iter().map(|(_, slot)| slot)
}
