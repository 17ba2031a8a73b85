//! What a member does with its records when it returns to a group that was resumed without its last entries.
//!
//! Clients may have been told of those. So the records that they made leave the log, and are adopted like those
//! from before the group. Each comes after what the two logs share, and before all that the group has done since.

use ferro_group::Divergence;

use super::Saved;
use super::context::Context;
use super::disk::format::Serial;
use super::loader::make_own;

impl Saved {
    /// Keeps the records of the entries that the resumed group lacks.
    pub fn handle_divergence(&mut self, divergence: &Divergence, cx: &mut Context<'_>) {
        let Divergence { last, undo_after, ref unapplied } = *divergence;
        let mut park = |entry| self.calls.park_lost(entry, last, &mut self.reconciler, cx);
        if undo_after.is_none() && unapplied.iter().all(|entry| park(entry)) {
            return;
        }
        // The watcher's entries can be kept only by applying them.
        let shared = undo_after.unwrap_or(self.applied());
        for (index, entry) in (shared.max(self.applied()) + 1..).zip(unapplied) {
            self.apply(index, entry, cx);
        }
        self.undo_after(shared, last, cx);
    }

    /// Whether a start would find every record, and the same index.
    pub fn is_on_disk(&self) -> bool {
        self.applied() == self.applied_on_disk()
            && !self.reconciler.records.store.has_unwritten_bodies()
    }

    fn undo_after(&mut self, shared: u64, last: u64, cx: &Context<'_>) {
        let reconciler = &mut self.reconciler;
        let logged = reconciler.records.catalog.logged_from(Serial::FIRST_LOGGED);
        for (serial, slot) in Vec::from_iter(logged) {
            match serial.index().filter(|index| *index > shared) {
                Some(index) => {
                    if let Err(error) = make_own(slot, last.min(index - 1), reconciler, cx.chain) {
                        tracing::error!(%error, "a record that the group may have lost cannot be read");
                    }
                }
                // A lost entry may have ended it. The refill brings it back as the group has it.
                None if reconciler.records.catalog[slot].is_idle() => {
                    reconciler.forget(slot, reconciler.records.get(slot).ok().as_deref());
                }
                None => {}
            }
        }
        self.watcher.disown(shared, &mut reconciler.records.store);
        reconciler.records.store.set_applied(0);
    }
}
