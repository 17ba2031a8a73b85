//! The entry that adds tombstones removes as many of their owner's oldest, so no flood outruns the caps.

use std::collections::{BTreeMap, BTreeSet};

use super::entry::Entry;
use super::slots::RowSlot;
use super::table::Table;
use super::tombstones::Kind;
use crate::catalog::Catalog;

/// What an entry removes beyond what it adds, if the cap has been lowered.
const CATCH_UP: usize = 2_048;

impl Entry {
    /// Also removes the oldest tombstones of each owner that it would take over a cap.
    pub fn trim_tombstones(&mut self, table: &Table, catalog: &Catalog) {
        let mut added = BTreeMap::<_, Vec<RowSlot>>::new();
        for (slot, row) in self.rows.iter().filter(|(slot, _)| !table.slots.contains(*slot)) {
            let key = row.as_ref().and_then(|it| Some((it.item.owner(), Kind::of(&it.item)?)));
            key.inspect(|key| added.entry(*key).or_default().push(*slot));
        }
        for ((owner, kind), new) in added {
            let own = table.tombstones_by_age.of(owner, kind);
            let cap = kind.cap(catalog.usages.allowance(owner));
            let excess = (own.len() + new.len()).saturating_sub(cap).min(new.len() + CATCH_UP);
            if excess > 0 {
                let needless = BTreeSet::from_iter(new.iter().rev().skip(cap));
                self.rows.retain(|(slot, _)| !needless.contains(slot));
                let named = BTreeSet::from_iter(self.rows.iter().map(|(slot, _)| *slot));
                let free = own.filter(|slot| !table.is_own(*slot) && !named.contains(slot));
                self.rows.extend(free.take(excess).map(|slot| (slot, None)));
            }
        }
    }
}
