//! What a member does with its records when it returns to a group that was resumed without its last entries.
//!
//! Clients may have been told of those. So the records that they made leave the log, and are adopted like those
//! from before the group. Each comes after what the two logs share, and before all that the group has done since.

use super::Saved;
use super::context::Context;
use super::disk::format::Serial;
use super::loader::make_own;

impl Saved {
    /// The two logs are the same up to `committed`. The group went on from `last`.
    pub(crate) fn handle_divergence(&mut self, committed: u64, last: u64, cx: &mut Context<'_>) {
        let reconciler = &mut self.reconciler;
        let logged = reconciler.records.catalog.logged_from(Serial::FIRST_LOGGED);
        for (serial, slot) in Vec::from_iter(logged) {
            match serial.index().filter(|index| *index > committed) {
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
        self.watcher.disown(committed, &mut reconciler.records.store);
        reconciler.records.store.set_applied(0);
    }
}
