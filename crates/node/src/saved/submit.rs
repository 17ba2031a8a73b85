//! The calls that change what is saved: dry run, write, admit, reply.
//!
//! The pool is not touched until the disk has synced, so a failed write changes nothing and no peer
//! hears of a package that a crash could lose. Many calls are between those steps at once.

use std::collections::VecDeque;

use ferro_chain::{ChainView, Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_pool::{Accepted, Options, Pool, Reason, Refusal, Standing};
use ferro_relay::courier::Priority;

use super::line::Ticket;
use super::record::{Record, RecordId, State};
use super::shelf::Slot;
use super::supersede::superseded;
use super::{Context, Ending, EventKind, Saved, format};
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
    /// Deleting a record, which then ends.
    Abandon(Caller, Slot, RecordId),
    /// Deleting these keys, which the reply implies are gone.
    Reply(CallId, Box<Reply>, Vec<u64>),
    Chores,
}

/// A submission that has passed its dry run.
#[derive(Debug)]
pub(super) struct Draft {
    record: Record,
    txs: Vec<Tx>,
    options: Options,
}

impl Saved {
    pub(crate) fn handle_request(&mut self, id: CallId, request: Request, cx: &mut Context<'_>) {
        let footprint = match &request {
            Request::Submit(submission) => self.line.footprint(&submission.txs),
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
        match (pending, result) {
            (Pending::Admit(caller, draft), Ok(())) => {
                let (verdict, dead_keys) = self.admit(*draft, cx);
                self.finish(caller, Reply::Judged(verdict), dead_keys, cx);
            }
            (Pending::Admit(caller, _), Err(error)) => {
                let refusal = Refusal::new(Reason::StorageFailed, error.0);
                self.finish(caller, Reply::Judged(Err(refusal)), Vec::new(), cx);
            }
            (Pending::Abandon(caller, slot, id), result) => {
                if result.is_ok() && self.shelf.get(slot).is_some_and(|record| record.id == id) {
                    self.end(slot, Ending::Abandoned);
                }
                let reply = Reply::Abandoned(result.map_err(AbandonError::Storage));
                self.finish(caller, reply, Vec::new(), cx);
            }
            (Pending::Reply(id, reply, keys), result) => {
                if result.is_err() {
                    self.chores.delete(keys);
                }
                self.reply(id, *reply);
            }
            (Pending::Chores, result) => self.chores.handle_written(result.is_ok(), cx.clock.now),
        }
    }

    /// Returns the reply if the call needs no write.
    fn start(&mut self, caller: Caller, request: Request, cx: &mut Context<'_>) -> Option<Reply> {
        match request {
            Request::Submit(submission) => self.start_submission(caller, submission, cx),
            Request::Abandon(txid) => {
                let Some((slot, _)) = self.find(&txid, cx.chain) else {
                    return Some(Reply::Abandoned(Err(AbandonError::Unknown)));
                };
                let record = &self.shelf[slot];
                let deletions = record.keys().map(|key| (key, None)).collect();
                self.write(deletions, Pending::Abandon(caller, slot, record.id));
                None
            }
        }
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

    fn start_submission(
        &mut self,
        caller: Caller,
        submission: Submission,
        cx: &mut Context<'_>,
    ) -> Option<Reply> {
        let options = cx.client_options(submission.max_feerate);
        if self.find_identical(&submission).is_some() {
            return Some(Reply::Judged(cx.pool.submit(&submission.txs, cx.chain, options)));
        }
        let accepted = match cx.pool.test(&submission.txs, cx.chain, options) {
            Ok(accepted) => accepted,
            refused => return Some(Reply::Judged(refused)),
        };
        let Submission { txs, by_courier, .. } = submission;
        let kept = with_ancestors(best_witnesses(&txs, &accepted, cx.pool, cx.chain), cx.pool);
        let record =
            Record::new(self.next_record, kept, txs.len(), priority(&accepted), by_courier);
        self.next_record.0 += 1;

        let is_verified =
            |standing| !matches!(standing, Standing::OtherWtxid(_) | Standing::Confirmed);
        let skip_signatures = accepted.members.iter().all(|member| is_verified(member.standing));
        let changes = vec![(record.id.package_key(), Some(format::encode_package(&record)))];
        let draft = Draft { record, txs, options: Options { skip_signatures, ..options } };
        self.write(changes, Pending::Admit(caller, Box::new(draft)));
        None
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
    fn admit(
        &mut self,
        draft: Draft,
        cx: &mut Context<'_>,
    ) -> (Result<Accepted, Refusal>, Vec<u64>) {
        let accepted = match cx.pool.submit(&draft.txs, cx.chain, draft.options) {
            Ok(accepted) => accepted,
            refused => return (refused, draft.record.keys().collect()),
        };
        let slot = self.insert(draft.record);
        self.emit(slot, EventKind::Saved);
        // A block may have come during the write, or a reorganization.
        let held = self.shelf[slot].txs.clone();
        for ancestor in &with_ancestors(held.to_vec(), cx.pool)[held.len()..] {
            self.shelf.add_tx(slot, ancestor);
            self.chores.write_note(slot);
        }
        if self.shelf[slot].is_pooled(cx.pool) {
            self.set_state(slot, State::Pooled);
        } else {
            self.judge(slot, cx.chain);
        }
        let mut dead_keys = Vec::new();
        for old in superseded(&self.shelf, slot, &accepted.replaced, cx.chain) {
            dead_keys.extend(self.end(old, Ending::Superseded));
        }
        (Ok(accepted), dead_keys)
    }

    fn reply(&mut self, id: CallId, reply: Reply) {
        self.outputs.push_back(Output::Reply(id, reply));
    }
}

/// `txs`, except where the pool knows a transaction with a better witness. The pool accepts such a
/// package on its own twin's merits, so the submitted witness may even be invalid.
fn best_witnesses(txs: &[Tx], accepted: &Accepted, pool: &Pool, chain: &dyn ChainView) -> Vec<Tx> {
    let best = |(tx, standing): (&Tx, Standing)| match standing {
        Standing::OtherWtxid(_) if !pool.has_heavier_twin(tx, chain) => {
            pooled_tx(pool, &tx.txid()).unwrap_or(tx).clone()
        }
        _ => tx.clone(),
    };
    txs.iter().zip(accepted.members.iter().map(|member| member.standing)).map(best).collect()
}

/// Appends every pooled ancestor.
fn with_ancestors(mut txs: Vec<Tx>, pool: &Pool) -> Vec<Tx> {
    let mut next = 0;
    while let Some(tx) = txs.get(next).cloned() {
        for parent in tx.outpoints().filter_map(|outpoint| pooled_tx(pool, &outpoint.txid)) {
            if !txs.iter().any(|held| held.txid() == parent.txid()) {
                txs.push(parent.clone());
            }
        }
        next += 1;
    }
    txs
}

fn pooled_tx<'a>(pool: &'a Pool, txid: &Txid) -> Option<&'a Tx> {
    pool.tx(pool.key_of(txid)?)
}

fn priority(accepted: &Accepted) -> Priority {
    let chunks = accepted.members.iter().filter_map(|member| member.chunk_feerate);
    chunks.map(Priority::from).min().unwrap_or_default()
}
