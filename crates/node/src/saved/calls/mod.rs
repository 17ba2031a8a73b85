//! The calls that change what is saved: verify, dry run, write, admit, reply.
//!
//! Neither the pool nor any record is touched until the disk has synced. So a failed write changes
//! nothing, and no peer hears of a package that a crash could lose. Many calls are between those steps
//! at once, and the [`mod@line`] keeps related ones in order.

mod commit;
mod draft;
mod line;
mod relations;
pub(super) mod request;

use std::collections::VecDeque;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_linearize::FeeRate;
use ferro_pool::{Reason, Refusal, SignatureCheck};
use ferro_relay::Moment;

use super::catalog::Entry;
use super::checks::{Checks, Owner};
use super::context::{ClientPackage, Context};
use super::disk::format::{Note, Serial};
use super::order::Stamp;
use super::reconciler::Reconciler;
use super::record::RecordKind;
use crate::{CallId, Reply, StorageError, WriteId};
use commit::{commit, revise_note};
use draft::{Draft, Stamping, Stop, Then, ancestors_kept_out};
use line::{CallQueue, Ticket};
use relations::Handle;
use request::{AbandonError, LadderVerdict, Request};

/// How long to leave a failing disk alone.
const RETRY: Duration = Duration::from_secs(1);
/// The most times that a ladder's note is rewritten before the reply, in case the price keeps
/// moving. After that the reply goes first, and the note follows.
const MAX_REVISIONS: u8 = 8;

/// The calls that have arrived and have not been answered.
pub(super) struct Calls {
    line: CallQueue<Waiting>,
    /// The RPC server bounds these.
    checks: Checks<Step>,
    /// What to do when each unfinished write is done, oldest first.
    pending: VecDeque<(WriteId, Pending)>,
    /// Refusals whose records could not be deleted, and when to try again. Only a call that was in
    /// mid-write when the disk failed can get here.
    stuck: (Vec<Undoing>, Moment),
    replies: VecDeque<(CallId, Reply)>,
    next_serial: Serial,
    last_own_stamp: Stamp,
    quota_bytes: u64,
    /// The size of the records that are being written.
    writing_bytes: u64,
}

struct Waiting {
    id: CallId,
    request: Request,
    stamp: Option<Stamp>,
}

/// What a call does once its signatures are verified. It keeps its place in the line meanwhile.
enum Step {
    Start(Ticket, Waiting),
    /// The answers of its first check were lost during the write, or it has come to need more.
    Commit(Box<Saving>),
    Test(CallId, Vec<Tx>, Option<FeeRate>),
}

enum Pending {
    Save(Box<Saving>),
    Undo(Box<Undoing>),
}

struct Saving {
    id: CallId,
    ticket: Ticket,
    failure: Failure,
    entry: Entry,
    draft: Draft,
    /// How often its note has been written again. From the first time on, its record is on disk.
    revisions: u8,
}

/// A package that the pool refused after its write. The refusal promises that nothing is saved, so it
/// waits until these keys are deleted.
struct Undoing {
    id: CallId,
    reply: Reply,
    keys: Vec<u64>,
}

/// Makes the reply by which one kind of call says that the disk failed it.
type Failure = fn(StorageError) -> Reply;

impl Calls {
    pub(super) fn new(next_serial: Serial, quota_bytes: u64, seed: u64) -> Self {
        Self {
            line: CallQueue::new(seed),
            checks: Checks::new(Owner::Calls),
            pending: VecDeque::new(),
            stuck: (Vec::new(), Moment::NEVER),
            replies: VecDeque::new(),
            next_serial,
            last_own_stamp: Stamp::default(),
            quota_bytes,
            writing_bytes: 0,
        }
    }

    pub(super) fn handle_request(
        &mut self,
        id: CallId,
        request: Request,
        stamp: Option<Stamp>,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        let footprint = match &request {
            Request::Submit(submission) => self.line.footprint(&submission.txs, None),
            Request::Ladder(it) => self.line.footprint(it.parents.iter().chain(&it.children), None),
            Request::Abandon(txid) => self.line.footprint([], Some(*txid)),
            Request::Import(import) => {
                let record = &import.body.record;
                self.line.footprint(record.submitted_txs(), record.names().next())
            }
        };
        let ready = self.line.enter(footprint, Waiting { id, request, stamp });
        self.start_all(ready.into_iter().collect(), reconciler, cx);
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
        match (pending, &result) {
            (Pending::Save(saving), _) => self.finish(saving, result, reconciler, cx),
            (Pending::Undo(it), Ok(())) => self.replies.push_back((it.id, it.reply)),
            (Pending::Undo(undoing), Err(_)) => {
                self.stuck.0.push(*undoing);
                self.stuck.1 = cx.clock.now + RETRY;
            }
        }
    }

    /// Judges a package as a submission would be, and changes nothing.
    pub(super) fn handle_test(
        &mut self,
        id: CallId,
        txs: Vec<Tx>,
        max_feerate: Option<FeeRate>,
        reconciler: &Reconciler,
        cx: &mut Context<'_>,
    ) {
        if let Some(check) = signature_check(&txs, reconciler, cx) {
            return self.checks.push(check, Step::Test(id, txs, max_feerate));
        }
        let verdict = ancestors_kept_out(&txs, reconciler, cx).map_err(storage_refusal).and_then(
            |ancestors| {
                cx.test_package(&ClientPackage { txs, ancestors, max_feerate, is_verified: false })
            },
        );
        self.replies.push_back((id, Reply::Judged(verdict.map(|it| it.accepted))));
    }

    /// Whether `txs` spend from a lone transaction whose call waits for its first verdict.
    pub(super) fn is_verifying_parent_of(&self, txs: &[Tx]) -> bool {
        self.checks.waiters().any(|step| match step {
            Step::Start(_, Waiting { request: Request::Submit(it), .. }) if it.txs.len() == 1 => {
                txs.iter().flat_map(Tx::outpoints).any(|spent| spent.txid == it.txs[0].txid())
            }
            _ => false,
        })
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
            Some(Step::Start(ticket, call)) => {
                self.start_all([(ticket, call)].into(), reconciler, cx)
            }
            Some(Step::Commit(saving)) => self.finish(saving, Ok(()), reconciler, cx),
            Some(Step::Test(id, txs, max_feerate)) => {
                self.handle_test(id, txs, max_feerate, reconciler, cx)
            }
            None => {}
        }
    }

    /// Ends a call whose write is over.
    fn finish(
        &mut self,
        mut saving: Box<Saving>,
        result: Result<(), StorageError>,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        let unverified = match &saving.draft.then {
            _ if result.is_err() => Vec::new(),
            Then::Admit(client_package) if !client_package.is_verified => {
                [&*client_package.txs, &client_package.ancestors].concat()
            }
            Then::Climb(it, ancestors) => [&*it.parents, &it.children, ancestors].concat(),
            _ => Vec::new(),
        };
        if let Some(check) = cx.pool.signature_check(&unverified, cx.chain) {
            return self.checks.push(check, Step::Commit(saving));
        }
        if result.is_ok()
            && saving.revisions < MAX_REVISIONS
            && revise_note(&mut saving.draft, reconciler, cx)
        {
            (saving.entry.has_note, saving.revisions) = (true, saving.revisions + 1);
            let note = (saving.entry.serial.note_key(), Some(saving.draft.note.encode()));
            let write = reconciler.records.store.write(vec![note]);
            return self.pending.push_back((write, Pending::Save(saving)));
        }
        let Saving { id, ticket, failure, entry, draft, revisions } = *saving;
        self.writing_bytes -= u64::from(entry.disk_bytes);
        match result.map(|()| commit(entry, draft, reconciler, cx)) {
            Ok(Ok(reply)) => self.replies.push_back((id, reply)),
            Ok(Err(reply)) => {
                self.undo(Undoing { id, reply: *reply, keys: entry.keys().collect() }, reconciler)
            }
            Err(error) if revisions > 0 => self.undo(
                Undoing { id, reply: failure(error), keys: entry.keys().collect() },
                reconciler,
            ),
            Err(error @ StorageError::InDoubt(_)) => {
                self.replies.push_back((id, Reply::InDoubt(error)))
            }
            Err(error) => self.replies.push_back((id, failure(error))),
        }
        let ready = self.line.leave(ticket);
        self.start_all(ready.into(), reconciler, cx);
    }

    pub(super) fn handle_timeout(&mut self, reconciler: &mut Reconciler, now: Moment) {
        if self.poll_timeout() <= now {
            let (stuck, _) = std::mem::replace(&mut self.stuck, (Vec::new(), Moment::NEVER));
            stuck.into_iter().for_each(|undoing| self.undo(undoing, reconciler));
        }
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        self.stuck.1
    }

    pub(super) fn poll_reply(&mut self) -> Option<(CallId, Reply)> {
        self.replies.pop_front()
    }

    /// Starts these calls, and those that waited for any that needs no write.
    fn start_all(
        &mut self,
        mut ready: VecDeque<(Ticket, Waiting)>,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        while let Some((ticket, Waiting { id, request, stamp })) = ready.pop_front() {
            let check = match &request {
                Request::Submit(submission) => signature_check(&submission.txs, reconciler, cx),
                Request::Ladder(it) => {
                    signature_check(&[&*it.parents, &it.children].concat(), reconciler, cx)
                }
                Request::Abandon(_) | Request::Import(_) => None,
            };
            if let Some(check) = check {
                self.checks.push(check, Step::Start(ticket, Waiting { id, request, stamp }));
                continue;
            }
            let failure = failure_of(&request);
            let stamping = stamp.map_or_else(|| Stamping::Own(self.own_stamp(cx)), Stamping::Given);
            let draft = Draft::of(request, stamping, reconciler, cx);
            let reply = match draft.and_then(|draft| self.write(draft, reconciler)) {
                Ok((write, entry, draft)) => {
                    let saving = Saving { id, ticket, failure, entry, draft, revisions: 0 };
                    self.pending.push_back((write, Pending::Save(Box::new(saving))));
                    continue;
                }
                Err(Stop::Reply(reply)) => *reply,
                Err(Stop::Storage(error)) => failure(error),
            };
            self.replies.push_back((id, reply));
            ready.extend(self.line.leave(ticket));
        }
    }

    fn own_stamp(&mut self, cx: &Context<'_>) -> Stamp {
        self.last_own_stamp = Stamp((self.last_own_stamp.0 + 1).max(cx.clock.unix_ms * 1_000));
        self.last_own_stamp
    }

    fn write(
        &mut self,
        mut draft: Draft,
        reconciler: &mut Reconciler,
    ) -> Result<(WriteId, Entry, Draft), Stop> {
        let relations = &draft.relations;
        let ended = relations.repeats.iter().chain(&relations.supersedes);
        draft.body.ends = ended.map(|old| old.serial).collect();
        draft.body.abandons = relations.abandons.iter().map(|old| old.serial).collect();
        let (serial, bytes) = (self.next_serial, draft.body.encode());
        let has_note = draft.note != Note::default();
        let entry = Entry { has_note, ..Entry::new(serial, &draft.body.record, bytes.len()) };

        let catalog = &reconciler.records.catalog;
        let entry_of = |old: &Handle| old.slot(catalog).map(|slot| catalog[slot]);
        let mut beaten = relations.supersedes.iter().chain(&relations.abandons);
        let makes_room = beaten.any(|old| entry_of(old).is_some_and(|it| it.is_wanted()))
            || relations.repeats.and_then(|old| entry_of(&old)).is_some_and(|it| it.is_open());
        if entry.is_wanted() && !draft.note.is_abandoned && !makes_room {
            self.check_quota(&entry, catalog.stats().open_bytes)?;
        }
        self.next_serial.0 += 1;
        self.writing_bytes += u64::from(entry.disk_bytes);
        let mut changes = vec![(serial.body_key(), Some(bytes))];
        changes.extend(has_note.then(|| (serial.note_key(), Some(draft.note.encode()))));
        Ok((reconciler.records.store.write(changes), entry, draft))
    }

    fn check_quota(&self, entry: &Entry, open_bytes: u64) -> Result<(), StorageError> {
        let (quota_bytes, whose) = match entry.kind {
            RecordKind::Payment => (self.quota_bytes / 4 * 3, "payments may use"),
            _ => (self.quota_bytes, "saved.quota_bytes allows"),
        };
        if open_bytes + self.writing_bytes + u64::from(entry.disk_bytes) <= quota_bytes {
            return Ok(());
        }
        Err(StorageError::Failed(format!("open records fill the {quota_bytes} bytes that {whose}")))
    }

    fn undo(&mut self, undoing: Undoing, reconciler: &mut Reconciler) {
        let write =
            reconciler.records.store.write(undoing.keys.iter().map(|key| (*key, None)).collect());
        self.pending.push_back((write, Pending::Undo(Box::new(undoing))));
    }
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
