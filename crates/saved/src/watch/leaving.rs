//! A disarming leaves what has fired, though only a row may stand for that.
//!
//! So it begins only once the channel's due justices have fired in this run, since a client may have seen them fire in
//! another. A leader then logs the fired records first, and a lone node
//! [writes them](super::entry::Entry::unwritten_firings) with the removal of their rows.

use super::Watcher;
use super::request::WatchChange;
use super::row::{Item, Removal};
use super::slots::RowSlot;
use super::table::Table;
use super::waking::Parts;
use crate::calls::Calls;
use crate::context::Context;
use crate::reconciler::Reconciler;

/// About 2 ms, since nearly all are only read.
const ROWS_PER_SLICE: usize = 1_024;

impl Watcher {
    /// Notes the rows that a call would disarm, and that may have fired.
    pub(super) fn note_leaving(&mut self, change: &WatchChange) {
        let Some(Item::Tombstone(Removal::Channel(funding), _)) = change.next_item() else {
            return;
        };
        let Table { fired, woken, unchecked_armed, .. } = &self.table;
        let is_behind = !self.scan.is_complete(&self.table);
        let may_be_due = |slot: &RowSlot| {
            is_behind || [fired, woken, unchecked_armed].iter().any(|set| set.contains(*slot))
        };
        self.leaving.extend(self.table.channel(*funding, RowSlot(0)).filter(may_be_due));
    }

    /// Sees to some of those. Returns whether none is left.
    pub(super) fn see_to_leaving(
        &mut self,
        calls: &mut Calls,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> bool {
        let Self { table, scan, changes, waking, leaving, .. } = self;
        if cx.log.as_ref().is_some_and(|log| !log.may_judge()) {
            leaving.clear();
        }
        for slot in leaving.split_off(leaving.len().saturating_sub(ROWS_PER_SLICE)) {
            let Some(row) = scan.row(slot, &reconciler.records.store) else { continue };
            let Some(armed) = row.item.armed() else { continue };
            // A close that is due must not get ahead of the call that ends it.
            if !table.fired.contains(slot)
                && !armed.lacks_awaited_parent(cx.pool, cx.chain)
                && armed.is_justice()
                && waking
                    .check(slot, &mut Parts { table, scan, changes, calls, reconciler }, cx)
                    .is_err()
            {
                scan.unreadable.push(slot);
            }
            if table.fired.contains(slot) {
                calls.log_firings(row.item.subjects(), reconciler, cx);
            }
        }
        leaving.is_empty()
    }
}
