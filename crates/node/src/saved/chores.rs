//! Disk writes that no client waits for: notes, and deleting records that have ended.
//!
//! Losing one in a crash gives no wrong answer, since a restart judges every record afresh. A deletion
//! that a refusal waits for is tried again from here too.

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_chain::ChainView;
use ferro_relay::Moment;

use super::shelf::Slot;
use super::submit::Pending;
use super::{Saved, format};
use crate::{CallId, Reply};

/// Submissions share the disk with chores, so a block that ends 100,000 records is written in
/// pieces, one at a time.
const CHANGES_PER_WRITE: usize = 512;
/// How long to leave a failing disk alone.
const RETRY: Duration = Duration::from_secs(1);

/// What is left to write. Each record is here once at most.
#[derive(Debug, Default)]
pub(super) struct Chores {
    /// In order, because neighbours share the disk's pages.
    deletions: BTreeSet<u64>,
    notes: BTreeSet<Slot>,
    /// Those of the write that is under way.
    writing: Option<(Vec<u64>, BTreeSet<Slot>)>,
    /// Refusals whose records could not be deleted. Only a call that was in mid-write when the disk
    /// failed can get here.
    refusals: Vec<(CallId, Box<Reply>, Vec<u64>)>,
    not_before: Moment,
}

impl Chores {
    pub(super) fn delete(&mut self, keys: impl IntoIterator<Item = u64>) {
        self.deletions.extend(keys);
    }

    pub(super) fn delete_then_reply(
        &mut self,
        id: CallId,
        reply: Box<Reply>,
        keys: Vec<u64>,
        now: Moment,
    ) {
        self.refusals.push((id, reply, keys));
        self.not_before = now + RETRY;
    }

    pub(super) fn write_note(&mut self, slot: Slot) {
        self.notes.insert(slot);
    }

    /// Whether a note of this record has yet to be written.
    pub(super) fn has_note(&self, slot: Slot) -> bool {
        self.notes.contains(&slot)
    }

    pub(super) fn cancel_note(&mut self, slot: Slot) {
        self.notes.remove(&slot);
        if let Some((_, notes)) = &mut self.writing {
            notes.remove(&slot);
        }
    }

    pub(super) fn handle_written(&mut self, succeeded: bool, now: Moment) {
        let (deletions, notes) = self.writing.take().expect("a chore was being written");
        if !succeeded {
            self.deletions.extend(deletions);
            self.notes.extend(notes);
            self.not_before = now + RETRY;
        }
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        let is_done =
            self.deletions.is_empty() && self.notes.is_empty() && self.refusals.is_empty();
        if is_done || self.writing.is_some() { Moment::NEVER } else { self.not_before }
    }
}

impl Saved {
    pub(super) fn start_chores(&mut self, chain: &dyn ChainView, now: Moment) {
        if self.chores.poll_timeout() > now {
            return;
        }
        for (id, reply, keys) in std::mem::take(&mut self.chores.refusals) {
            self.write(
                keys.iter().map(|key| (*key, None)).collect(),
                Pending::Reply(id, reply, keys),
            );
        }
        let chores = &mut self.chores;
        if chores.deletions.is_empty() && chores.notes.is_empty() {
            return;
        }
        let notes: BTreeSet<Slot> =
            std::iter::from_fn(|| chores.notes.pop_first()).take(CHANGES_PER_WRITE).collect();
        let deletions = std::iter::from_fn(|| chores.deletions.pop_first());
        let deletions: Vec<u64> = deletions.take(CHANGES_PER_WRITE - notes.len()).collect();
        let mut changes: Vec<_> = deletions.iter().map(|key| (*key, None)).collect();
        for slot in &notes {
            let record = &mut self.shelf[*slot];
            record.has_note = true;
            changes.push((record.id.note_key(), Some(format::encode_note(record, chain))));
        }
        chores.writing = Some((deletions, notes));
        self.write(changes, Pending::Chores);
    }
}
