//! Abandonments of armed records. Each ends the rows first, and then sees to the members that may still fire them.
//!
//! One by txid is saved as a tombstone, which ends whatever such a member has fired. A channel may have a million
//! rows, so those get their tombstones only if some member has not applied their end.
//!
//! Until its rows have gone, an abandonment has no place in the line. So the calls behind it in its batch wait here.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::Txid;
use ferro_pool::blockers::Subject;
use ferro_wire::Moment;

use super::catalog::Entry;
use super::record::Premise;
use super::watch::{WatchChange, after_some_effect};
use super::{Context, Request, Saved, Sequence};
use crate::{BatchId, CallId, Ending, Reply, Routing, StorageError};

const TOMBSTONES_AT_ONCE: usize = 256;

/// The RPC server bounds these.
#[derive(Default)]
pub(super) struct Disarming {
    calls: BTreeMap<CallId, Call>,
    /// Those whose stage is over.
    due: Vec<CallId>,
    batches: BTreeMap<BatchId, Batch>,
    /// Those in which no abandonment is still ending rows.
    due_batches: Vec<BatchId>,
}

/// A batch with abandonments that have yet to enter the line.
#[derive(Default)]
struct Batch {
    /// How many of them are ending rows.
    disarming: usize,
    /// Whether one must be sent again, and so the calls behind it too.
    is_halted: bool,
    behind: Vec<(CallId, Request, Sequence)>,
}

struct Call {
    stage: Stage,
    sequence: Sequence,
    /// What may yet need a tombstone.
    txids: Vec<(Txid, Option<Premise>)>,
    is_of_channel: bool,
    /// The reply to the first tombstone that has failed, or else to the last.
    reply: Option<Reply>,
}

/// What a call waits for.
enum Stage {
    Rows,
    Members,
    Tombstones { unanswered: usize },
}

impl Disarming {
    pub fn begin(&mut self, id: CallId, txid: Option<Txid>, sequence: Sequence) {
        let (txids, is_of_channel) =
            (Vec::from_iter(txid.map(|txid| (txid, None))), txid.is_none());
        sequence.batch.inspect(|batch| self.batches.entry(*batch).or_default().disarming += 1);
        self.calls
            .insert(id, Call { stage: Stage::Rows, sequence, txids, is_of_channel, reply: None });
    }

    /// Takes any reply, and returns what its client is to get now.
    pub fn pass_on(&mut self, (id, reply): (CallId, Reply)) -> Option<(CallId, Reply)> {
        let Some(call) = self.calls.get_mut(&id) else { return Some((id, reply)) };
        if let (Stage::Rows, Some(id)) = (&call.stage, call.sequence.batch) {
            let batch = self.batches.get_mut(&id).expect("it was counted when it began");
            batch.disarming -= 1;
            batch.is_halted |= call.sequence.routing.is_some()
                && matches!(reply, Reply::NotLeader | Reply::Void { .. } | Reply::Undecided);
            self.due_batches.extend((batch.disarming == 0).then_some(id));
        }
        let last = match (&mut call.stage, reply) {
            (Stage::Rows, Reply::Watching(Ok(_))) => None,
            (Stage::Members, Reply::Behind(_)) if !call.txids.is_empty() => None,
            (Stage::Rows | Stage::Members, reply) => Some(reply),
            (Stage::Tombstones { unanswered }, reply) => {
                *unanswered -= 1;
                if call.reply.as_ref().is_none_or(is_committed) {
                    call.reply = Some(after_some_effect(reply));
                }
                if *unanswered > 0 {
                    return None;
                }
                call.reply.take().filter(|reply| call.txids.is_empty() || !is_committed(reply))
            }
        };
        match last {
            Some(_) => _ = self.calls.remove(&id),
            None => self.due.push(id),
        }
        Some((id, last?))
    }

    pub fn poll_timeout(&self) -> Moment {
        if self.due.is_empty() && self.due_batches.is_empty() {
            Moment::NEVER
        } else {
            Moment::START
        }
    }
}

impl Saved {
    /// Lets a call end its rows, or wait for those before it in its batch to, or else enter the line.
    pub(super) fn disarm_or_enter(
        &mut self,
        id: CallId,
        (request, sequence): (Request, Sequence),
        cx: &mut Context<'_>,
    ) {
        let is_armed = matches!(request, Request::Abandon(txid) if self.may_be_armed(txid));
        let batch = sequence.batch.and_then(|batch| self.disarming.batches.get_mut(&batch));
        // Neighbours end their rows together, and then enter the line in order.
        match (batch.filter(|batch| !is_armed || !batch.behind.is_empty()), request) {
            (Some(batch), request) => batch.behind.push((id, request, sequence)),
            (None, Request::Abandon(txid)) if is_armed => {
                self.watcher.handle_call(id, WatchChange::disarm(txid), sequence.routing);
                self.disarming.begin(id, Some(txid), sequence);
            }
            (None, request) => {
                self.calls.handle_request(id, request, sequence, &mut self.reconciler, cx)
            }
        }
    }

    /// Begins the next stage of each call that is due, and lets in the calls that have waited for that.
    pub(super) fn advance_disarming(&mut self, cx: &mut Context<'_>) {
        self.begin_stages(cx);
        for id in std::mem::take(&mut self.disarming.due_batches) {
            let batches = &mut self.disarming.batches;
            let over = batches.extract_if(id..=id, |_, batch| batch.disarming == 0).next();
            let Some((_, Batch { is_halted, behind, .. })) = over else { continue };
            is_halted.then(|| self.calls.halt_batch(id));
            for (id, request, sequence) in behind {
                self.handle_request(id, request, sequence, cx);
            }
        }
    }

    /// Ends what this member alone has fired of the rows that an entry has just abandoned. Their tombstones may never
    /// come, if the leader has died.
    pub(super) fn end_late_firings(&mut self) -> Result<(), StorageError> {
        for (txids, stamp) in self.watcher.just_abandoned() {
            let catalog = &self.reconciler.records.catalog;
            let found = txids.iter().flat_map(|txid| catalog.find(Subject::Tx(*txid)));
            let fired = found.filter(|(_, entry)| entry.was_armed && entry.is_parked());
            for slot in BTreeSet::from_iter(fired.map(|(slot, _)| slot)) {
                // Another row may have some of the same transactions.
                let record = self.reconciler.records.get(slot)?;
                if record.names().all(|name| txids.contains(&name))
                    && (record.names().count() == txids.len()
                        || record.is_remainder && record.called_at() == *stamp)
                {
                    self.reconciler.end(slot, Some(&record), Ending::Abandoned);
                }
            }
        }
        Ok(())
    }

    fn begin_stages(&mut self, cx: &mut Context<'_>) {
        let after = self.highest_index();
        let Self { disarming, watcher, calls, reconciler, .. } = self;
        for id in std::mem::take(&mut disarming.due) {
            let call = disarming.calls.get_mut(&id).expect("a call that is due awaits no reply");
            let is_first = matches!(call.stage, Stage::Rows);
            if call.is_of_channel {
                call.txids.append(&mut watcher.take_disarmed(id));
                // What has fired goes on, and so does what has been armed again.
                let goes_on = |txid| {
                    let records = &reconciler.records;
                    records.named(txid, Entry::is_wanted).next().is_some()
                        || !is_first && watcher.may_hold(txid, &records.store)
                };
                let mut next = Vec::new();
                while (is_first || next.len() < TOMBSTONES_AT_ONCE)
                    && let Some(row) = call.txids.pop()
                {
                    next.extend((!goes_on(row.0)).then_some(row));
                }
                call.txids.append(&mut next);
            }
            if call.is_of_channel && (is_first || call.txids.is_empty()) {
                call.stage = Stage::Members;
                calls.await_members(id, after, cx);
                continue;
            }
            // With a route, it ends nothing that a call under way is saving.
            if call.is_of_channel {
                call.sequence.routing.get_or_insert(Routing { after, is_parked: false });
            }
            if let Some(row) = watcher.take_disarmed(id).pop() {
                call.txids = vec![row];
            }
            let txids = call.txids.split_off(call.txids.len().saturating_sub(TOMBSTONES_AT_ONCE));
            (call.stage, call.reply) = (Stage::Tombstones { unanswered: txids.len() }, None);
            call.sequence.is_free = true;
            for (txid, premise) in txids {
                call.sequence.premise = premise.map(Box::new);
                calls.handle_request(
                    id,
                    Request::Abandon(txid),
                    call.sequence.clone(),
                    reconciler,
                    cx,
                );
            }
        }
    }
}

fn is_committed(reply: &Reply) -> bool {
    matches!(reply, Reply::Abandoned(Ok(())) | Reply::Behind(_))
}
