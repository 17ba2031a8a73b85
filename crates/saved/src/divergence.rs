//! What a member does with its records when it returns to a group that was resumed without its last entries.
//!
//! Clients may have been told of those. So the records that they made leave the log, and are adopted like those
//! from before the group. Each comes after what the two logs share, and before all that the group has done since.

use ferro_group::Divergence;

use super::Saved;
use super::context::Context;
use super::disk::format::Serial;
use super::loader::make_own;
use crate::StorageError;

impl Saved {
    /// Keeps the records of the entries that the resumed group lacks. If that fails, it must be done again.
    pub fn handle_divergence(
        &mut self,
        divergence: &Divergence,
        cx: &mut Context<'_>,
    ) -> Result<(), StorageError> {
        let Divergence { last, undo_after, ref unapplied } = *divergence;
        let mut is_parked = undo_after.is_none();
        for entry in unapplied {
            is_parked = is_parked && self.calls.park_lost(entry, last, &mut self.reconciler, cx)?;
        }
        if is_parked {
            return Ok(());
        }
        // The watcher's entries can be kept only by applying them.
        let applied = self.applied().index;
        let shared = undo_after.unwrap_or(applied);
        let mut entries = (shared.max(applied) + 1..).zip(unapplied);
        (entries.try_for_each(|(index, entry)| self.apply(index, entry, cx)))
            .and_then(|()| self.undo_after(shared, last, cx))
            .inspect_err(|_| self.reconciler.records.store.set_applied(applied))
    }

    /// Whether a start would find every record, and the same index.
    pub fn is_on_disk(&self) -> bool {
        self.applied().index == self.applied_on_disk()
            && !self.reconciler.records.store.has_unwritten_bodies()
    }

    fn undo_after(&mut self, shared: u64, last: u64, cx: &Context<'_>) -> Result<(), StorageError> {
        let reconciler = &mut self.reconciler;
        let logged = reconciler.records.catalog.logged_from(Serial::FIRST_LOGGED);
        for (serial, slot) in Vec::from_iter(logged) {
            match serial.index().filter(|index| *index > shared) {
                Some(index) => make_own(slot, last.min(index - 1), reconciler, cx.chain)?,
                // A lost entry may have ended it. The refill brings it back as the group has it.
                None if reconciler.records.catalog[slot].is_idle() => {
                    reconciler.forget(slot, reconciler.records.get(slot).ok().as_deref());
                }
                None => {}
            }
        }
        self.watcher.disown(shared, &mut reconciler.records.store);
        reconciler.records.store.set_applied(0);
        Ok(())
    }
}
