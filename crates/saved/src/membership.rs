//! What a group's log tells the saved packages of its member. Each needs a context that has the log.

use ferro_group::Applied;
use ferro_wire::NodeId;

use super::Saved;
use super::calls::Calls;
use super::context::Context;
use super::disk::Store;
use super::record::Record;
use super::watch::CURSORS_END;
use crate::{LoadError, SavedReader, StorageError};

/// Opens a piece of packages, whose own first byte could pass for the watcher's.
const PACKAGES_FOLLOW: &[u8] = &[0];

impl Saved {
    /// The last entry that has been applied.
    pub fn applied(&self) -> Applied {
        let store = &self.reconciler.records.store;
        Applied { index: store.applied(), era: store.applied_era }
    }

    /// Takes the era of the entry that is about to be applied.
    pub fn set_applied_era(&mut self, era: u64) {
        self.reconciler.records.store.applied_era = era;
    }

    /// Fails if these records are a member's, which `has_log` beside them or not. Alone it would deny what its
    /// group has saved since, and the group would undo what it acknowledged.
    pub fn check_may_run_alone(reader: &dyn SavedReader, has_log: bool) -> Result<(), LoadError> {
        // A log alone proves nothing: 5c6418f6 let a member run alone, and left its log behind.
        let is_members = Store::read_applied(reader)?.is_some_and(|it| it.index > 0 || has_log);
        if is_members { Err(LoadError::OfMember) } else { Ok(()) }
    }

    /// A call that knows of this index knows of every record that is here.
    pub fn highest_index(&self) -> u64 {
        self.reconciler.records.highest_index()
    }

    /// That of the last entry whose effects a start would find.
    pub fn applied_on_disk(&self) -> u64 {
        self.reconciler.records.store.applied_on_disk()
    }

    /// Whether there is room for the next committed entry.
    pub fn can_apply(&self) -> bool {
        !self.reconciler.records.is_backed_up()
    }

    /// Whether every record has been offered to the pool.
    pub fn has_offered(&self) -> bool {
        self.reconciler.records.catalog.stats().unjudged == 0
    }

    /// Whether the disk has failed to give a record since this was last asked.
    pub fn take_failed_read(&mut self) -> bool {
        self.reconciler.records.store.has_failed_read.take()
    }

    /// Whether it has records from before it joined, or a doubt, that the other members may lack.
    pub fn has_unlogged(&self) -> bool {
        self.reconciler.records.catalog.has_records_from_before()
            || self.watcher.own_count() > 0
            || self.watcher.has_unwritten_doubt()
    }

    /// Takes the next committed entry. If that fails, it must be given again.
    pub fn apply(
        &mut self,
        index: u64,
        entry: &[u8],
        cx: &mut Context<'_>,
    ) -> Result<(), StorageError> {
        let is_watchers = self.give_to_watcher(entry, cx)?;
        self.calls.apply(
            (index, if is_watchers { &[] } else { entry }),
            &mut self.reconciler,
            cx,
        )?;
        self.watcher.handle_applied(index, entry);
        // If that fails, the next entry waits for it.
        _ = self.watcher.end_disarmed(&mut self.reconciler, cx.chain);
        Ok(())
    }

    /// Another member leads, or none does.
    pub fn handle_leader_change(&mut self, cx: &mut Context<'_>) {
        self.reconciler.log_requests.has_leader =
            cx.log.as_ref().is_some_and(|log| log.leader().is_some());
        self.calls.handle_leader_change(&mut self.reconciler, cx);
        if cx.log.as_ref().is_some_and(|log| !log.is_leading()) {
            self.watcher.handle_deposed();
        }
    }

    /// This token has come back from [`Log::confirm`](super::Log::confirm), and so have all before it.
    pub fn handle_confirmed(&mut self, token: u64) {
        self.calls.handle_confirmed(token);
        self.watcher.handle_confirmed(token);
    }

    /// Some member's link, how far it has got, or this one's restraint has changed.
    pub fn handle_progress(&mut self, cx: &mut Context<'_>) {
        self.reconciler.release_withheld(cx);
        self.calls.handle_progress(cx);
    }

    /// Takes what another member has sent beside the log.
    pub fn handle_note(&mut self, from: NodeId, note: &[u8], cx: &mut Context<'_>) {
        if !self.watcher.handle_note(note) {
            let may_adopt = |record: &Record, store: &Store| self.watcher.may_adopt(record, store);
            self.calls.handle_note((from, note), may_adopt, &mut self.reconciler, cx);
        }
    }

    /// One piece of the records that the entries up to `upto` have saved, and the cursor of the next. The
    /// first cursor is 0.
    pub fn snapshot_piece(
        &self,
        upto: u64,
        cursor: u64,
        cx: &Context<'_>,
    ) -> Result<(Vec<u8>, Option<u64>), StorageError> {
        if cursor < CURSORS_END {
            return self.watcher.piece(cursor, &self.reconciler.records.store);
        }
        let (piece, next) = Calls::piece((upto, cursor), &self.reconciler, cx)?;
        Ok(([PACKAGES_FOLLOW, &piece].concat(), next))
    }

    /// Takes a [piece](Self::snapshot_piece) of a refill, on the same terms as an entry.
    pub fn apply_piece(&mut self, piece: &[u8], cx: &mut Context<'_>) -> Result<(), StorageError> {
        if !self.give_to_watcher(piece, cx)? {
            let piece = piece.strip_prefix(PACKAGES_FOLLOW).unwrap_or_default();
            self.calls.apply_piece(piece, &mut self.reconciler, cx)?;
        }
        self.watcher.end_disarmed(&mut self.reconciler, cx.chain)
    }

    /// The last piece has come.
    pub fn finish_snapshot(&mut self, upto: u64) {
        self.reconciler.records.store.set_applied(upto);
        self.watcher.handle_refilled(upto);
    }

    /// Returns whether an entry or a piece is the watcher's.
    fn give_to_watcher(&mut self, bytes: &[u8], cx: &Context<'_>) -> Result<bool, StorageError> {
        let applied = self.watcher.apply(bytes, &mut self.reconciler.records.store, cx.chain);
        let is_watchers = applied.transpose()?.is_some();
        self.watcher.end_disarmed(&mut self.reconciler, cx.chain).map(|()| is_watchers)
    }
}
