//! Ends what has fired here only because this store did not know that its channel was disarmed.
//!
//! An old disk, or an earlier backup, fires its rows at once. The tombstone comes with a later backup. What had fired
//! before that tombstone goes on, and is in the same backup, whose import takes it out of those that were
//! [made here](super::catalog::Catalog::is_made_here).

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::OutPoint;
use ferro_wire::Moment;

use super::disk::format::{Body, RecordState};
use super::record::Fuse;
use super::watch::{WatchChange, after_some_effect};
use super::{Context, Import, ImportOutcome, Request, Saved, Sequence, Timestamp};
use crate::{CallId, Reply, StorageError};

/// The imports of tombstones that are under way. The RPC server bounds these.
#[derive(Default)]
pub(super) struct Misfirings {
    calls: BTreeMap<CallId, Call>,
    /// Those whose rows have just gone, so that none can fire any more.
    due: Vec<CallId>,
    replies: Vec<(CallId, Reply)>,
}

struct Call {
    channels: Vec<(OutPoint, Timestamp)>,
    /// Once the rows have gone, their reply or else the first failure.
    reply: Option<Reply>,
    unanswered: usize,
}

impl Misfirings {
    pub fn begin(&mut self, id: CallId, change: &WatchChange) {
        let channels = Vec::from_iter(change.imported_channels());
        if !channels.is_empty() {
            self.calls.insert(id, Call { channels, reply: None, unanswered: 0 });
        }
    }

    /// Takes any reply, and returns what its client is to get now.
    pub fn pass_on(&mut self, (id, reply): (CallId, Reply)) -> Option<(CallId, Reply)> {
        let Some(call) = self.calls.get_mut(&id) else { return Some((id, reply)) };
        let is_done = matches!(reply, Reply::Imported(_));
        match &mut call.reply {
            None if is_done => {
                call.reply = Some(reply);
                self.due.push(id);
                return None;
            }
            None => call.reply = Some(reply),
            Some(Reply::Imported(outcome)) if is_done => *outcome = ImportOutcome::Saved,
            Some(so_far @ Reply::Imported(_)) => *so_far = after_some_effect(reply),
            Some(_) => {}
        }
        call.unanswered = call.unanswered.saturating_sub(1);
        self.finish(id)
    }

    pub fn drain_replies(&mut self) -> impl Iterator<Item = (CallId, Reply)> {
        self.replies.drain(..)
    }

    pub fn poll_timeout(&self) -> Moment {
        if self.due.is_empty() { Moment::NEVER } else { Moment::START }
    }

    fn finish(&mut self, id: CallId) -> Option<(CallId, Reply)> {
        (self.calls[&id].unanswered == 0).then(|| Some((id, self.calls.remove(&id)?.reply?)))?
    }
}

impl Saved {
    /// Imports an abandoned copy of each misfiring, which puts its end on the disk or in the log.
    pub(super) fn end_misfirings(&mut self, cx: &mut Context<'_>) {
        for id in std::mem::take(&mut self.misfirings.due) {
            let copies = self.abandoned_copies(&self.misfirings.calls[&id], cx);
            let Self { misfirings, calls, reconciler, .. } = self;
            let call = misfirings.calls.get_mut(&id).expect("a call that is due awaits no reply");
            let copies = copies.map_err(|error| call.reply = Some(Reply::InDoubt(error)));
            for copy in copies.unwrap_or_default() {
                call.unanswered += 1;
                let sequence = Sequence { is_free: true, ..Sequence::default() };
                calls.handle_request(id, Request::Import(Box::new(copy)), sequence, reconciler, cx);
            }
            let reply = misfirings.finish(id);
            misfirings.replies.extend(reply);
        }
    }

    fn abandoned_copies(&self, call: &Call, cx: &Context<'_>) -> Result<Vec<Import>, StorageError> {
        let (records, mut copies) = (&self.reconciler.records, Vec::new());
        for &(funding, stamp) in &call.channels {
            let fired = records.catalog.find(Fuse::channel(funding)).filter(|it| it.1.is_wanted());
            for slot in BTreeSet::from_iter(fired.map(|(slot, _)| slot)) {
                let Body { mut record, confirmed_ancestors, .. } = records.read(slot)?;
                let is_armed_before = record
                    .fuse
                    .as_ref()
                    .is_some_and(|fuse| fuse.funding == Some(funding) && fuse.armed_at <= stamp);
                if is_armed_before
                    && record.timestamp > stamp
                    && records.catalog.is_made_here(&records.catalog[slot])
                    && !record.fuse.as_ref().is_some_and(|fuse| fuse.is_judged)
                    && !self.watcher.has_disarmed(funding, stamp, &records.store)?
                {
                    record.after = None;
                    let state = self.reconciler.record_state(slot, cx.chain);
                    copies.push(Import {
                        body: Body::new(record, confirmed_ancestors),
                        record_state: RecordState { is_abandoned: true, ..state },
                    });
                }
            }
        }
        Ok(copies)
    }
}
