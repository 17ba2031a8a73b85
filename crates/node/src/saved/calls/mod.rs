//! The calls that change what is saved: verify, dry run, write, admit, reply.
//!
//! Neither the pool nor any record is touched until the disk has synced. So a failed write changes
//! nothing, and no peer hears of a package that a crash could lose. Many calls are between those steps
//! at once, and the [`mod@line`] keeps related ones in order.

mod apply;
mod draft;
mod line;
mod pairing;
mod quota;
pub(super) mod request;
mod sizes;
pub(super) mod stamped;

use std::collections::VecDeque;

use ferro_chain::Tx;
use ferro_linearize::FeeRate;
use ferro_pool::{Reason, Refusal, SignatureCheck};
use ferro_wire::Moment;

use super::catalog::Entry;
use super::checks::{Checks, Owner};
use super::context::{ClientPackage, Context};
use super::disk::format::{Note, Serial};
use super::order::Stamp;
use super::reconciler::Reconciler;
use super::record::RecordKind;
use super::records::Records;
use super::settings::SavedSettings;
use crate::{CallId, Reply, StorageError, WriteId};
use apply::{commit, revise_note};
use draft::{Draft, Stop, Then, ancestors_kept_out};
use line::{CallQueue, Ticket};
use pairing::{Paired, Pairing};
use request::{AbandonError, ImportOutcome, LadderVerdict, Request, Sequence};
use stamped::search::{Caller, Relations};
use stamped::stamping::{Stamper, Stamping};

/// The most times that a ladder's note is rewritten before the reply, in case the price keeps
/// moving. After that the reply goes first, and the note follows.
const MAX_REVISIONS: u8 = 8;
/// The reply to a call that is behind one which its writer must send again.
const HALTED: Reply = Reply::LaterStamp(Stamp(0), Vec::new());

/// The calls that have arrived and have not been answered.
pub(super) struct Calls {
    line: CallQueue<Step>,
    pub(super) pairing: Pairing,
    /// The RPC server bounds these.
    checks: Checks<Checking>,
    /// What to do when each unfinished write is done, oldest first.
    pending: VecDeque<(WriteId, Pending)>,
    replies: VecDeque<(CallId, Reply)>,
    /// Replies that wait until the chain's store has this many steps. Their records are in effect.
    held: VecDeque<(u64, CallId, Reply)>,
    pub(super) next_serial: Serial,
    pub(super) stamper: Stamper,
    quota_bytes: u64,
    /// The size of the records that are being written.
    writing_bytes: u64,
    pub(super) writing_ladders: u64,
}

struct Waiting {
    id: CallId,
    request: Request,
    stamping: Stamping,
}

/// What a call in the line does next.
enum Step {
    Start(Waiting),
    /// Its record is on disk.
    Commit(Box<Saving>),
}

/// What waits for signatures to be verified. A call keeps its place in the line meanwhile.
enum Checking {
    Call(Ticket, Step),
    Test(CallId, Vec<Tx>, Option<FeeRate>),
}

enum Pending {
    Save(Ticket, Box<Saving>),
    Undo(Box<Undoing>),
    /// Deletes a record that was drafted too early, so that its call can start again.
    Retract(Ticket, Box<Waiting>, Entry),
    Ancestor(CallId),
}

struct Saving {
    id: CallId,
    failure: Failure,
    entry: Entry,
    draft: Draft,
    /// How often its note has been written again. From the first time on, its record is on disk.
    revisions: u8,
    /// The call, if it was drafted while others that bear on it may have been under way.
    early: Option<Waiting>,
}

/// A package that the pool refused after its write. The refusal promises that nothing is saved, so it
/// waits until its record is deleted. If they cannot be, the call is in doubt.
struct Undoing {
    id: CallId,
    reply: Reply,
    entry: Entry,
}

/// Makes the reply by which one kind of call says that the disk failed it.
type Failure = fn(StorageError) -> Reply;

impl Waiting {
    fn caller(&self) -> Option<Caller> {
        (!matches!(self.request, Request::Import(_))).then_some(self.stamping.caller)
    }
}

impl Calls {
    pub(super) fn new(next_serial: Serial, settings: &SavedSettings, seed: u64) -> Self {
        Self {
            line: CallQueue::new(seed),
            pairing: Pairing::new(settings.couriers_all, seed),
            checks: Checks::new(Owner::Calls),
            pending: VecDeque::new(),
            replies: VecDeque::new(),
            held: VecDeque::new(),
            next_serial,
            stamper: Stamper::new(seed),
            quota_bytes: settings.quota_bytes,
            writing_bytes: 0,
            writing_ladders: 0,
        }
    }

    pub fn is_quota_full(&self, reconciler: &Reconciler) -> bool {
        quota::is_full(self.quota_bytes, &reconciler.records)
    }

    pub(super) fn handle_request(
        &mut self,
        id: CallId,
        request: Request,
        Sequence { stamp, batch, .. }: Sequence,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        if let Some(reply) = sizes::refuse(&request, cx) {
            return self.reply(id, reply, cx);
        }
        let footprint = match &self.pair(id, &request, cx).request {
            Request::Submit(submission) => self.line.footprint(&submission.txs, None),
            Request::Ladder(it) => self.line.footprint(it.parents.iter().chain(&it.children), None),
            Request::Abandon(txid) => self.line.footprint([], Some(*txid)),
            Request::Import(import) => {
                let record = &import.body.record;
                self.line.footprint(record.submitted_txs(), record.names().next())
            }
        };
        // An import has its own place in the order, and is no call of this node.
        let stamp = stamp.or(matches!(request, Request::Import(_)).then(|| Stamp(0).into()));
        let stamping = self.stamper.stamping(stamp, cx);
        let ready =
            self.line.enter(footprint, batch, Step::Start(Waiting { id, request, stamping }));
        self.advance(ready, reconciler, cx);
    }

    /// Saves an ancestor for the records that will follow. It bears on no other call, so it skips the line.
    pub(super) fn handle_ancestor(
        &mut self,
        id: CallId,
        tx: &Tx,
        records: &mut Records,
        now: Moment,
    ) {
        let Records { shared, store, .. } = records;
        let reply = match shared
            .import(tx, store, now)
            .map(|key| (key, store.unwritten(key).cloned()))
        {
            Some((key, Some(bytes))) => {
                let write = store.write(vec![(key, Some(bytes.to_vec()))]);
                return self.pending.push_back((write, Pending::Ancestor(id)));
            }
            Some((_, None)) => Reply::Imported(ImportOutcome::Known),
            None => Reply::StorageFailed(StorageError::Failed("no room for more ancestors".into())),
        };
        self.replies.push_back((id, reply));
    }

    pub(super) fn handle_written(
        &mut self,
        id: WriteId,
        result: Result<(), StorageError>,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        let (oldest, pending) = self.pending.pop_front().expect("a write was asked for");
        assert_eq!(id, oldest, "writes finish in order");
        match (pending, result) {
            (Pending::Save(ticket, saving), Ok(())) => {
                self.advance([(ticket, Step::Commit(saving))], reconciler, cx)
            }
            (Pending::Save(ticket, saving), Err(error)) => {
                self.fail(*saving, error, reconciler, cx);
                let ready = self.line.leave(ticket);
                self.advance(ready, reconciler, cx);
            }
            (Pending::Ancestor(id), result) => {
                let saved = |()| Reply::Imported(ImportOutcome::Saved);
                self.replies.push_back((id, result.map_or_else(Reply::StorageFailed, saved)));
            }
            (Pending::Undo(it), Ok(())) => self.replies.push_back((it.id, it.reply)),
            (Pending::Undo(it), Err(error)) => self.doubt(it.id, it.entry, &error, reconciler, cx),
            (Pending::Retract(ticket, call, _), Ok(())) => {
                self.advance([(ticket, Step::Start(*call))], reconciler, cx)
            }
            (Pending::Retract(ticket, call, entry), Err(error)) => {
                self.doubt(call.id, entry, &error, reconciler, cx);
                let ready = self.line.leave(ticket);
                self.advance(ready, reconciler, cx);
            }
        }
    }

    /// Judges a package as a submission would be, and changes nothing.
    pub(super) fn handle_test(
        &mut self,
        id: CallId,
        sent: Vec<Tx>,
        max_feerate: Option<FeeRate>,
        reconciler: &Reconciler,
        cx: &mut Context<'_>,
    ) {
        if let Some(reply) = sizes::refuse_package(&sent, cx) {
            return self.reply(id, reply, cx);
        }
        let mut txs = sent.clone();
        self.pairing.pair_test(id, &mut txs, cx.chain, cx.clock.now);
        if let Some(check) = signature_check(&txs, reconciler, cx) {
            return self.checks.push(check, Checking::Test(id, sent, max_feerate));
        }
        let verdict = ancestors_kept_out(&txs, reconciler, cx).map_err(storage_refusal).and_then(
            |ancestors| cx.test_package(&ClientPackage::new(txs, ancestors, max_feerate)),
        );
        self.reply(id, Reply::Judged(verdict.map(|it| it.accepted)), cx);
    }

    pub(super) fn poll_check(&mut self) -> Option<(u64, SignatureCheck)> {
        self.checks.poll()
    }

    pub(super) fn handle_verified(
        &mut self,
        token: u64,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        match self.checks.finish(token) {
            Some(Checking::Call(ticket, step)) => self.advance([(ticket, step)], reconciler, cx),
            Some(Checking::Test(id, txs, max_feerate)) => {
                self.handle_test(id, txs, max_feerate, reconciler, cx)
            }
            None => {}
        }
    }

    pub(super) fn release_replies(&mut self, saved_steps: u64) {
        while let Some((_, id, reply)) = self.held.pop_front_if(|it| it.0 <= saved_steps) {
            self.replies.push_back((id, reply));
        }
    }

    pub(super) fn poll_reply(&mut self) -> Option<(CallId, Reply)> {
        self.replies.pop_front()
    }

    /// Takes these steps, and those of the calls that waited for any which is then over.
    fn advance(
        &mut self,
        ready: impl IntoIterator<Item = (Ticket, Step)>,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        let mut ready = VecDeque::from_iter(ready);
        while let Some((ticket, step)) = ready.pop_front() {
            let is_over = match step {
                Step::Start(call) => self.start(ticket, call, reconciler, cx),
                Step::Commit(saving) => self.finish(ticket, saving, reconciler, cx),
            };
            if is_over {
                ready.extend(self.line.leave(ticket));
            }
        }
    }

    /// Takes a call as far as its write. Returns whether it is over without one.
    fn start(
        &mut self,
        ticket: Ticket,
        call: Waiting,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> bool {
        // A parent that it waited for may have been refused for its fee meanwhile.
        let paired = self.pair(call.id, &call.request, cx);
        let check = match &paired.request {
            Request::Submit(submission) => signature_check(&submission.txs, reconciler, cx),
            Request::Ladder(it) => {
                let txs = [&*it.parents, &it.children, &paired.ancestors].concat();
                signature_check(&txs, reconciler, cx)
            }
            Request::Abandon(_) | Request::Import(_) => None,
        };
        if let Some(check) = check {
            self.checks.push(check, Checking::Call(ticket, Step::Start(call)));
            return false;
        }
        let (id, failure) = (call.id, failure_of(&call.request));
        let draft = draft(paired, &call.stamping, reconciler, cx);
        let draft = match draft {
            // Its writer is shown all that it can be in one round.
            Err(Stop::Reply(ref reply)) if matches!(**reply, Reply::LaterStamp(..)) => draft,
            _ if self.line.is_halted(ticket) => Err(Stop::Reply(Box::new(HALTED))),
            _ => draft,
        };
        let reply = match draft.and_then(|draft| self.write(draft, reconciler)) {
            Ok((write, entry, draft)) => {
                let is_early = !self.line.is_first(ticket) || draft.relations.ends_a_part;
                let early = is_early.then_some(call);
                let saving = Box::new(Saving { id, failure, entry, draft, revisions: 0, early });
                self.pending.push_back((write, Pending::Save(ticket, saving)));
                return false;
            }
            // An earlier call of its batch may yet take the obstacle away.
            Err(_) if !self.line.is_first(ticket) => {
                self.line.park(ticket, Step::Start(call));
                return false;
            }
            Err(Stop::Reply(reply)) => *reply,
            Err(Stop::Storage(error)) => failure(error),
        };
        // A writer will send this call again, and those behind it must not have gone first.
        if call.stamping.caller == Caller::Gateway && matches!(reply, Reply::LaterStamp(..)) {
            self.line.halt_batch(ticket);
        }
        self.reply(id, reply, cx);
        true
    }

    /// Lets a call whose record is on disk take effect. Returns whether it is over.
    fn finish(
        &mut self,
        ticket: Ticket,
        mut saving: Box<Saving>,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> bool {
        if !self.line.is_first(ticket) {
            self.line.park(ticket, Step::Commit(saving));
            return false;
        }
        if self.line.is_halted(ticket) {
            self.writing_bytes -= u64::from(saving.entry.disk_bytes);
            self.undo(saving.id, HALTED, saving.entry, reconciler, cx);
            return true;
        }
        // Pairing gives a call members that it has not claimed, so the line may have let a rival by.
        if let Some(call) = saving.early.take()
            && Relations::of(&saving.draft.body.record, call.caller(), reconciler, cx).as_ref()
                != Ok(&saving.draft.relations)
        {
            self.end_writing(&saving.entry);
            let retract = Pending::Retract(ticket, Box::new(call), saving.entry);
            self.pending.push_back((delete(saving.entry, reconciler), retract));
            return false;
        }
        // The answers of its first check may have been lost meanwhile, or it may have come to need more.
        let unverified = match &saving.draft.then {
            Then::Admit(client_package) if !client_package.is_verified => {
                [&*client_package.txs, &client_package.ancestors].concat()
            }
            Then::Climb(it, ancestors) => [&*it.parents, &it.children, ancestors].concat(),
            _ => Vec::new(),
        };
        if let Some(check) = cx.pool.signature_check(&unverified, cx.chain) {
            self.checks.push(check, Checking::Call(ticket, Step::Commit(saving)));
            return false;
        }
        if saving.revisions < MAX_REVISIONS && revise_note(&mut saving.draft, reconciler, cx) {
            (saving.entry.has_note, saving.revisions) = (true, saving.revisions + 1);
            let note = (saving.entry.serial.note_key(), Some(saving.draft.note.encode()));
            let write = reconciler.records.store.write(vec![note]);
            self.pending.push_back((write, Pending::Save(ticket, saving)));
            return false;
        }
        let Saving { id, entry, draft, .. } = *saving;
        self.end_writing(&entry);
        // A kill would lose those blocks, and nobody sends a block again once it has been undone.
        let is_early = draft.needs_blocks && !cx.steps_being_saved.is_empty();
        match commit(entry, draft, reconciler, cx) {
            Ok(mut reply) if is_early => {
                self.pairing.handle_reply(id, &mut reply, cx.clock.now);
                self.held.push_back((cx.steps_being_saved.end, id, reply));
            }
            Ok(reply) => self.reply(id, reply, cx),
            Err(reply) => self.undo(id, *reply, entry, reconciler, cx),
        }
        true
    }

    /// Ends a call whose write has failed.
    fn fail(
        &mut self,
        Saving { id, failure, entry, revisions, .. }: Saving,
        error: StorageError,
        reconciler: &mut Reconciler,
        cx: &Context<'_>,
    ) {
        self.end_writing(&entry);
        match error {
            _ if revisions > 0 => self.undo(id, failure(error), entry, reconciler, cx),
            StorageError::InDoubt(_) => self.reply(id, Reply::InDoubt(error), cx),
            StorageError::Failed(_) => self.reply(id, failure(error), cx),
        }
    }

    fn pair(&mut self, id: CallId, request: &Request, cx: &Context<'_>) -> Paired {
        self.pairing.pair(id, request.clone(), cx.chain, cx.clock.now)
    }

    fn reply(&mut self, id: CallId, mut reply: Reply, cx: &Context<'_>) {
        self.pairing.handle_reply(id, &mut reply, cx.clock.now);
        self.replies.push_back((id, reply));
    }

    fn write(
        &mut self,
        mut draft: Draft,
        reconciler: &mut Reconciler,
    ) -> Result<(WriteId, Entry, Draft), Stop> {
        let relations = &draft.relations;
        draft.body.replaces = relations.repeats.iter().map(|old| old.serial).collect();
        draft.body.ends = relations.ends.iter().map(|old| old.serial).collect();
        let (serial, bytes) = (self.next_serial, draft.body.encode());
        let has_note = draft.note != Note::default();
        let entry = Entry { has_note, ..Entry::new(serial, &draft.body.record, bytes.len()) };

        let writing_bytes = self.writing_bytes + u64::from(entry.disk_bytes);
        quota::check((&entry, &draft), writing_bytes, self.quota_bytes, &reconciler.records)?;
        self.next_serial.0 += 1;
        self.writing_bytes = writing_bytes;
        self.writing_ladders += u64::from(entry.kind == RecordKind::Ladder);
        let mut changes = vec![(serial.body_key(), Some(bytes))];
        changes.extend(has_note.then(|| (serial.note_key(), Some(draft.note.encode()))));
        Ok((reconciler.records.store.write(changes), entry, draft))
    }

    fn end_writing(&mut self, entry: &Entry) {
        self.writing_bytes -= u64::from(entry.disk_bytes);
        self.writing_ladders -= u64::from(entry.kind == RecordKind::Ladder);
    }

    fn undo(
        &mut self,
        id: CallId,
        mut reply: Reply,
        entry: Entry,
        reconciler: &mut Reconciler,
        cx: &Context<'_>,
    ) {
        // The calls that waited for this one go on now, and may be its children.
        self.pairing.handle_reply(id, &mut reply, cx.clock.now);
        let undoing = Box::new(Undoing { id, reply, entry });
        self.pending.push_back((delete(entry, reconciler), Pending::Undo(undoing)));
    }

    /// Answers a call whose record cannot be deleted for now, and that a start would find.
    fn doubt(
        &mut self,
        id: CallId,
        entry: Entry,
        error: &StorageError,
        reconciler: &mut Reconciler,
        cx: &Context<'_>,
    ) {
        entry.keys().for_each(|key| reconciler.records.store.delete_later(key));
        self.reply(id, Reply::InDoubt(StorageError::InDoubt(error.to_string())), cx);
    }
}

fn draft(
    Paired { request, ancestors, is_lone }: Paired,
    stamping: &Stamping,
    reconciler: &mut Reconciler,
    cx: &mut Context<'_>,
) -> Result<Draft, Stop> {
    match request {
        Request::Submit(it) => Draft::package(it, is_lone, stamping, reconciler, cx),
        Request::Ladder(it) => Draft::ladder(it, ancestors, stamping, reconciler, cx),
        Request::Abandon(txid) => Draft::abandonment(txid, stamping, reconciler, cx),
        Request::Import(it) => stamped::import::draft(*it, reconciler, cx),
    }
}

fn delete(entry: Entry, reconciler: &mut Reconciler) -> WriteId {
    reconciler.records.store.write(entry.keys().map(|key| (key, None)).collect())
}

/// What must be verified before the pool can judge `txs` with their saved ancestors.
fn signature_check(
    txs: &[Tx],
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Option<SignatureCheck> {
    match ancestors_kept_out(txs, reconciler, cx).unwrap_or_default() {
        ancestors if ancestors.is_empty() => cx.pool.signature_check(txs, cx.chain),
        ancestors => cx.pool.signature_check(&[txs, &ancestors].concat(), cx.chain),
    }
}

fn failure_of(request: &Request) -> Failure {
    match request {
        Request::Submit(_) => |error| Reply::Judged(Err(storage_refusal(error))),
        Request::Ladder(_) => |error| {
            Reply::Ladder(Ok(LadderVerdict { rung: 0, verdict: Err(storage_refusal(error)) }))
        },
        Request::Abandon(_) => |error| Reply::Abandoned(Err(AbandonError::Storage(error))),
        Request::Import(_) => Reply::StorageFailed,
    }
}

fn storage_refusal(error: StorageError) -> Refusal {
    Refusal::new(Reason::StorageFailed, error.to_string())
}
