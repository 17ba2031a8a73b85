//! The calls that change what is saved: dry run, write, admit, reply.
//!
//! The pool is not touched until the disk has synced, so a failed write changes nothing and no peer
//! hears of a package that a crash could lose. Many calls are between those steps at once.

use std::collections::VecDeque;

use ferro_chain::{ChainView, Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_pool::{Reason, Refusal};

use super::draft::Draft;
use super::line::Ticket;
use super::record::{Record, RecordId, State};
use super::shelf::{Slot, Slots};
use super::supersede::superseded;
use super::{Context, Effect, Ending, EventKind, LadderSubmission, LadderVerdict, Saved, format};
use crate::{CallId, Output, Reply, StorageError, WriteId};

/// A package to save and broadcast.
#[derive(Clone, Debug)]
pub struct Submission {
    /// Its transactions, in any order.
    pub txs: Vec<Tx>,
    /// Refuse it if a new transaction by itself pays more than this.
    pub max_feerate: Option<FeeRate>,
    /// Whether it also goes straight to the builders, who then see where it came from.
    pub by_courier: bool,
}

/// Why a package was not abandoned.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AbandonError {
    /// No saved package holds the txid.
    #[error("no saved package holds this transaction")]
    Unknown,
    /// The disk failed, and the package is still saved.
    #[error("storage-failed: {0}")]
    Storage(StorageError),
}

/// A call that needs the disk.
#[derive(Debug)]
pub(crate) enum Request {
    Submit(Submission),
    Ladder(LadderSubmission),
    Abandon(Txid),
}

/// A call that has reached the front of the line.
#[derive(Clone, Copy, Debug)]
pub(super) struct Caller {
    id: CallId,
    ticket: Ticket,
}

/// What a write was for.
#[derive(Debug)]
pub(super) enum Pending {
    /// Saving a record, whose package is then admitted.
    Admit(Caller, Box<Draft>),
    /// Deleting the record with this member and id, which then ends.
    Abandon(Caller, Txid, RecordId),
    /// Deleting these keys, which the reply implies are gone.
    Reply(CallId, Box<Reply>, Vec<u64>),
    Chores,
}

impl Saved {
    pub(crate) fn handle_request(&mut self, id: CallId, request: Request, cx: &mut Context<'_>) {
        let footprint = match &request {
            Request::Submit(submission) => self.line.footprint(&submission.txs),
            Request::Ladder(it) => self.line.footprint(it.parents.iter().chain(&it.children)),
            Request::Abandon(txid) => self.line.footprint_of_txid(txid),
        };
        if let Some((ticket, (id, request))) = self.line.enter(footprint, (id, request)) {
            let caller = Caller { id, ticket };
            if let Some(reply) = self.start(caller, request, cx) {
                self.finish(caller, reply, Vec::new(), cx);
            }
        }
    }

    pub(crate) fn handle_written(
        &mut self,
        id: WriteId,
        result: Result<(), StorageError>,
        cx: &mut Context<'_>,
    ) {
        let (oldest, pending) = self.pending.pop_front().expect("a write was asked for");
        assert_eq!(id, oldest, "writes finish in order");
        let failed_unix_s = result.is_err().then(|| cx.clock.unix_s());
        match (std::mem::replace(&mut self.failed_unix_s, failed_unix_s), &result) {
            (None, Err(error)) => tracing::error!(%error, "packages cannot be saved"),
            (Some(_), Ok(())) => tracing::info!("packages are being saved again"),
            _ => {}
        }
        match (pending, result) {
            (Pending::Admit(caller, draft), Ok(())) => {
                let (reply, dead_keys) = self.admit(*draft, cx);
                self.finish(caller, reply, dead_keys, cx);
            }
            (
                Pending::Admit(caller, _) | Pending::Abandon(caller, ..),
                Err(error @ StorageError::InDoubt(_)),
            ) => self.finish(caller, Reply::InDoubt(error), Vec::new(), cx),
            (Pending::Admit(caller, draft), Err(error)) => {
                let refusal = Refusal::new(Reason::StorageFailed, error.to_string());
                self.finish(caller, draft.reply(Err(refusal)), Vec::new(), cx);
            }
            (Pending::Abandon(caller, member, id), result) => {
                self.retrieve(&member);
                if let Some(slot) = self.shelf.slot_of(&member, id).filter(|_| result.is_ok()) {
                    self.end(slot, Ending::Abandoned);
                }
                let reply = Reply::Abandoned(result.map_err(AbandonError::Storage));
                self.finish(caller, reply, Vec::new(), cx);
            }
            (Pending::Reply(id, reply, _), Ok(())) => self.reply(id, *reply),
            (Pending::Reply(id, reply, keys), Err(_)) => match *reply {
                Reply::Judged(Ok(_)) | Reply::Ladder(Ok(LadderVerdict { verdict: Ok(_), .. })) => {
                    self.chores.delete(keys);
                    self.reply(id, *reply);
                }
                // A refusal promises that the record is gone, so it waits until that is true.
                _ => self.chores.delete_then_reply(id, reply, keys, cx.clock.now),
            },
            (Pending::Chores, result) => self.chores.handle_written(result.is_ok(), cx.clock.now),
        }
    }

    /// Returns the reply if the call needs no write.
    fn start(&mut self, caller: Caller, request: Request, cx: &mut Context<'_>) -> Option<Reply> {
        match request {
            Request::Submit(submission) => {
                submission.txs.iter().for_each(|tx| self.retrieve(&tx.txid()));
                if let Some(slot) = self.find_identical(&submission) {
                    return Some(self.resubmit(slot, &submission, cx));
                }
                match Draft::of(&submission, self.next_record, cx) {
                    Ok(draft) => self.save(caller, draft, cx.chain),
                    Err(refusal) => return Some(Reply::Judged(Err(refusal))),
                }
            }
            Request::Ladder(ladder) => match ladder.vet(self.next_record, cx) {
                Ok(draft) => self.save(caller, draft, cx.chain),
                Err(answer) => return Some(Reply::Ladder(answer)),
            },
            Request::Abandon(txid) => {
                self.retrieve(&txid);
                let Some((slot, _)) = self.find(&txid, cx.chain) else {
                    return Some(Reply::Abandoned(Err(AbandonError::Unknown)));
                };
                let keys = self.family(slot).into_iter().flat_map(|slot| self.shelf[slot].keys());
                let deletions = keys.map(|key| (key, None)).collect();
                let Record { members, id, .. } = &self.shelf[slot];
                self.write(deletions, Pending::Abandon(caller, members[0], *id));
            }
        }
        None
    }

    /// Replies once `dead_keys` are off the disk, and starts the calls that waited for this one.
    fn finish(&mut self, caller: Caller, reply: Reply, dead_keys: Vec<u64>, cx: &mut Context<'_>) {
        if dead_keys.is_empty() {
            self.reply(caller.id, reply);
        } else {
            let deletions = dead_keys.iter().map(|key| (*key, None)).collect();
            self.write(deletions, Pending::Reply(caller.id, Box::new(reply), dead_keys));
        }
        let mut ready = VecDeque::from(self.line.leave(caller.ticket));
        while let Some((ticket, (id, request))) = ready.pop_front() {
            if let Some(reply) = self.start(Caller { id, ticket }, request, cx) {
                self.reply(id, reply);
                ready.extend(self.line.leave(ticket));
            }
        }
    }

    fn save(&mut self, caller: Caller, draft: Draft, chain: &dyn ChainView) {
        self.next_record.0 += draft.records.len() as u64;
        let put = |record: &Record| {
            (record.id.package_key(), Some(format::encode_package(record, chain)))
        };
        self.write(
            draft.records.iter().map(put).collect(),
            Pending::Admit(caller, Box::new(draft)),
        );
    }

    fn resubmit(&mut self, slot: Slot, submission: &Submission, cx: &mut Context<'_>) -> Reply {
        let options = cx.client_options(submission.max_feerate);
        let verdict = cx.pool.submit(&submission.txs, cx.chain, options);
        if verdict.is_ok() && submission.by_courier {
            self.hand_over(slot, Effect::Send);
        }
        Reply::Judged(verdict)
    }

    /// A record that already promises all that saving `submission` would.
    fn find_identical(&self, submission: &Submission) -> Option<Slot> {
        let slot = self.shelf.newest(&submission.txs.first()?.txid())?;
        let record = &self.shelf[slot];
        let is_kept = |tx: &Tx| {
            self.shelf.newest(&tx.txid()) == Some(slot)
                && (record.txs.contains(tx) || !record.holds(&tx.txid()))
        };
        let is_identical = record.members.len() == submission.txs.len()
            && (record.by_courier || !submission.by_courier)
            && submission.txs.iter().all(is_kept);
        is_identical.then_some(slot)
    }

    /// Admits a package that is on disk. Also returns the keys that must now leave the disk: its
    /// own if the pool has changed its mind, and otherwise those of the records that it ends.
    fn admit(&mut self, draft: Draft, cx: &mut Context<'_>) -> (Reply, Vec<u64>) {
        let verdict = cx.pool.submit(&draft.txs, cx.chain, draft.options);
        let replaced = verdict.as_ref().ok().map(|accepted| accepted.replaced.clone());
        let reply = draft.reply(verdict);
        let Some(replaced) = replaced else {
            return (reply, draft.records.iter().flat_map(Record::keys).collect());
        };
        let slots: Slots = draft.records.into_iter().map(|record| self.insert(record)).collect();
        for &slot in &slots {
            self.attach_rung(slot);
            // There may have been a reorganization during the write.
            self.adopt_pooled_ancestors(slot, cx.pool);
        }
        let slot = slots[draft.shown];
        self.emit(slot, EventKind::Saved);
        if self.shelf[slot].is_pooled(cx.pool) {
            self.set_state(slot, State::Pooled);
        } else {
            self.judge(slot, cx.chain);
        }
        self.start_ladder(slot);
        self.hand_over(slot, Effect::Send);
        // Only a package that is confirmed can be the same as one in the archive.
        if self.shelf[slot].txs.is_empty() {
            self.retrieve(&draft.txs[0].txid());
        }
        let mut dead_keys = Vec::new();
        for old in superseded(&self.shelf, slot, &replaced, cx.chain) {
            dead_keys.extend(self.end(old, Ending::Superseded));
        }
        (reply, dead_keys)
    }

    fn reply(&mut self, id: CallId, reply: Reply) {
        self.outputs.push_back(Output::Reply(id, reply));
    }
}
