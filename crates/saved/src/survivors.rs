//! Goes on with the members of a conflicted record that can still confirm.
//!
//! Whoever spends a package's anchor, or its child's other coin, must not stop its other transactions.
//! The record itself stays conflicted. Each reconciliation of it would find the same members again, so their new
//! records need no write that anybody waits for.

use std::sync::Arc;

use ferro_chain::Tx;

use super::catalog::Entry;
use super::context::Context;
use super::disk::format::RecordState;
use super::reconciler::{Judged, Reconciler};
use super::record::{Record, RecordKind};
use super::remainder::Survivors;
use crate::StorageError;

impl Reconciler {
    pub(super) fn save_survivors(
        &mut self,
        Judged { slot, record, outlook }: &Judged,
        cx: &Context<'_>,
    ) -> Result<(), StorageError> {
        if !cx.is_ready || !self.records.catalog[*slot].is_wanted() {
            return Ok(());
        }
        let survivors =
            Survivors::of_conflict(record, outlook, |tx| !self.has_moved_on(tx, record));
        if survivors.is_empty() {
            return Ok(());
        }
        let serial = self.records.catalog[*slot].serial;
        for mut body in self.records.read(*slot)?.split(survivors, cx.chain) {
            // In a group it is parked, and so goes to the leader.
            body.record.after = serial.index().or(record.after);
            let catalog = &self.records.catalog;
            let older = self.records.repeat_of(&body.record)?.map(|(older, _)| older);
            if older.is_some_and(|older| catalog[older].is_wanted()) {
                continue;
            }
            let older = older.filter(|older| !catalog[*older].serial.is_logged());
            body.replaces.extend(older.map(|older| catalog[older].serial));
            let serial = self.records.take_serial();
            let entry = self.records.put_later(serial, &body, RecordState::default());
            let remainder = Arc::new(body.record);
            let new = self.add(entry, &remainder, RecordState::default(), older);
            self.tell_of_saving(new, &remainder, cx);
            self.records.made_without_calls += 1;
        }
        Ok(())
    }

    /// Whether a later record than `whole`, or a part of it, has this member. That one then answers for it.
    fn has_moved_on(&self, tx: &Tx, whole: &Record) -> bool {
        let may_have = |entry: &Entry| {
            entry.timestamp >= whole.timestamp
                && entry.submitter == whole.submitter
                && entry.kind != RecordKind::Abandonment
        };
        let size = |record: &Record| record.submitted_txs().count();
        self.records.named(tx.txid(), may_have).flatten().any(|(_, other)| {
            other.members.iter().any(|member| member.txid() == tx.txid())
                && (other.timestamp > whole.timestamp
                    || other.is_remainder && size(&other) < size(whole))
        })
    }
}
