//! The table's part in [lifting](crate::lifting) the calls after a fork above an import.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use ferro_pool::blockers::Subject;
use ferro_wire::Clock;

use super::Watcher;
use super::request::{Source, Step, WatchChange};
use super::row::{Key, Row, Stamped};
use super::slots::Slot;
use super::table::read;
use crate::fork::{Lift, Ties};
use crate::records::Records;
use crate::{StorageError, Timestamp};

/// Where a row is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RowHandle(Slot);

impl RowHandle {
    /// The row's stamp and ties, if a call after `fork` has given it a stamp in `span`.
    pub fn if_called_after(
        self,
        fork: u64,
        span: &RangeInclusive<Timestamp>,
        records: &Records,
    ) -> Result<Option<(Timestamp, Ties)>, StorageError> {
        let row = read::<Row>(Key::Row(self.0), &records.store)?;
        let row = row.filter(|row| row.call_index() > fork && span.contains(&row.stamp));
        Ok(row.map(|row| (row.stamp, row.item.ties(&records.catalog))))
    }
}

impl Watcher {
    /// Whether some call has been judged, and is not yet in the table.
    pub fn is_changing(&self) -> bool {
        self.changes.has_call_under_way()
    }

    /// The rows that `ties` lead to, apart from a member's own.
    pub fn rows_tied_by(&self, ties: &Ties) -> BTreeSet<RowHandle> {
        let table = &self.table;
        let under = |it: &Subject| table.index.find(*it).map(Slot).chain(table.listeners_of(*it));
        let of_channel = ties.channel.into_iter().flat_map(|it| table.channel(it, Slot(0)));
        let slots = ties.rows.iter().flat_map(under).chain(of_channel);
        slots.filter(|it| table.slots.contains(*it) && !table.is_own(*it)).map(RowHandle).collect()
    }

    /// The stamps and ties of the rows of an import, unless they are here with the same stamps.
    pub fn new_rows(
        &self,
        change: &WatchChange,
        Records { catalog, store, .. }: &Records,
        clock: Clock,
    ) -> Vec<(Timestamp, Ties)> {
        let new = |step: &Step| {
            let Step::Add(Stamped(item, stamp), _) = step else { return None };
            let stamp = stamp.unwrap_or_else(|| item.stamp_before(change.fork, catalog, clock));
            let copies = self.table.copies_of(item, store).unwrap_or_default();
            copies.iter().all(|(_, row)| row.stamp != stamp).then(|| (stamp, item.ties(catalog)))
        };
        change.steps.iter().filter_map(new).collect()
    }
}

impl WatchChange {
    /// Raises the stamps of these rows, in this order.
    pub(crate) fn lift(rows: Vec<(RowHandle, Lift)>) -> Self {
        Self::of(Source::Copy, rows.into_iter().map(|(RowHandle(slot), it)| Step::Lift(slot, it)))
    }

    pub(crate) fn is_import(&self) -> bool {
        self.source == Source::Copy
    }
}
