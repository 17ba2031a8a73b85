//! The calls that change what is saved: verify, judge, make durable, apply, reply.
//!
//! | Step | Where |
//! |---|---|
//! | Wait for related calls | [`anteroom`] and [`mod@line`] |
//! | Add remembered parents, and verify signatures | [`pairing`], [`remembered`], [`refused`], and here |
//! | Judge, and change nothing | [`draft`] or [`import`], [`unpooled`], [`fee_cap`], [`witnesses`], [`strangers`], [`quota`] |
//! | Find what it repeats and ends | [`horizon`], [`order`], [`survey`], [`relations`], [`revival`] |
//! | Make the [`effects`] durable | [`direct`] and [`grounds`] on a lone node, and [`member`] in a group |
//! | Let them change the records | [`mod@apply`] |
//!
//! After a [`salvage`], what they have ended is worked out again. [`firing`] saves a record without a call.

pub(super) mod anteroom;
mod apply;
pub(crate) mod bequest;
mod direct;
mod draft;
mod effects;
mod fee_cap;
pub(super) mod firing;
mod grounds;
mod horizon;
mod import;
mod line;
mod member;
mod order;
mod pairing;
mod quota;
mod refused;
mod relations;
mod remembered;
pub(super) mod request;
mod revival;
pub(super) mod salvage;
mod sizes;
mod stop;
mod strangers;
mod survey;
mod unpooled;
mod witnesses;

use std::collections::VecDeque;
use std::sync::Arc;

use ferro_chain::Tx;
use ferro_pool::{Reason, Refusal, SignatureCheck};
use ferro_wire::Moment;

use super::checks::{Checks, Owner};
use super::context::{ClientPackage, Context};
use super::reconciler::Reconciler;
use super::record::Submitter;
use super::settings::SavedSettings;
use crate::Memo;
use crate::{BatchId, CallId, Reply, StorageError};
use direct::{Direct, Saving};
use draft::ancestors_kept_out;
use horizon::{Position, Sequencer};
use line::{CallQueue, Footprint, Halt, Ticket};
use member::Member;
use pairing::{Paired, Pairing};
use quota::{Quota, Writing};
pub(super) use relations::readable;
use request::{AbandonError, LadderVerdict, Request, Sequence, Test};
use stop::Stop;

/// Nobody waits for a parent to be verified, so the RPC server does not bound those.
const MAX_CHECKS_FOR_A_PARENT: usize = 256;

/// The calls that have arrived and have not been answered.
pub(super) struct Calls {
    line: CallQueue<Step>,
    pairing: Pairing,
    /// The RPC server bounds these.
    checks: Checks<Checking>,
    replies: VecDeque<(CallId, Reply)>,
    quota: Quota,
    pub(super) writing: Writing,
    direct: Direct,
    member: Member,
    sequencer: Sequencer,
}

/// A call, with what says where it stands among the others.
struct Waiting {
    id: CallId,
    request: Request,
    submitter: Submitter,
    allowance: Option<crate::Allowance>,
    memo: Option<Arc<Memo>>,
    position: Position,
    /// Whether it is a record that a member has parked, so that nobody waits for an answer.
    is_adoption: bool,
    /// Whether no quota may refuse it.
    is_free: bool,
}

/// What a call in the line does next.
enum Step {
    Judge(Waiting),
    /// A lone node has its record on disk.
    Finish(Box<Saving>),
}

/// What waits for signatures to be verified. A call keeps its place in the line meanwhile.
enum Checking {
    Call(Ticket, Step),
    Test(CallId, Test),
    Parent(Tx, Submitter),
}

impl Calls {
    pub(super) fn new(settings: &SavedSettings, seed: u64) -> Self {
        Self {
            line: CallQueue::new(seed),
            pairing: Pairing::new(settings.couriers_all),
            checks: Checks::new(Owner::Calls),
            replies: VecDeque::new(),
            quota: Quota::new(settings),
            writing: Writing::default(),
            direct: Direct::default(),
            member: Member::new(settings.is_member),
            sequencer: Sequencer::default(),
        }
    }

    pub(super) fn full_quota(
        &self,
        stats: &crate::SavedStats,
        now: Moment,
    ) -> Option<&'static str> {
        self.quota.trouble(stats, now)
    }

    pub(super) fn has_room_for_strangers(
        &self,
        records: &crate::records::Records,
        price: ferro_pool::FeeRate,
    ) -> bool {
        self.quota.has_room_for_strangers(records, price)
    }

    pub(super) fn handle_request(
        &mut self,
        id: CallId,
        request: Request,
        Sequence { batch, routing, submitter, allowance, armed, memo }: Sequence,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        if let Some(reply) = sizes::refuse(&request, cx) {
            return self.reply(id, reply, cx);
        }
        let paired = self.pairing.pair((id, submitter), request.clone(), reconciler, cx);
        let mut footprint = self.footprint(&paired.request);
        // Another abandonment may name the same rows by another txid.
        let rows = armed.iter().flat_map(|armed| &armed.fired);
        self.line.claim(&mut footprint, rows.flat_map(|it| it.txs.iter().chain(&it.children)));
        let whole = request.bare_record(submitter);
        let whole = whole.and_then(|it| reconciler.records.with_all_members(&it).ok()?);
        self.line.claim(&mut footprint, whole.iter().flat_map(|it| &it.members));
        footprint.caller = Some(submitter);
        let timestamp = reconciler.records.store.stamps.take(cx.clock);
        let is_free = armed.as_ref().is_some_and(|armed| !armed.fired.is_empty());
        let position = Position { routing, batch, armed, timestamp };
        if position.is_parked() && cx.log.is_some() {
            // Its first try may be stuck in the log, and it must not wait for that.
            footprint.set_apart();
        }
        let call = Waiting {
            id,
            request,
            submitter,
            allowance,
            memo,
            position,
            is_adoption: false,
            is_free,
        };
        let ready = self.line.enter(footprint, batch, Step::Judge(call));
        self.advance(ready, reconciler, cx);
    }

    pub(super) fn fail_at_once(&mut self, id: CallId, request: &Request, error: StorageError) {
        self.replies.push_back((id, failure_of(request)(error)));
    }

    /// A call of this batch that is not in the line must be sent again, so those that are must have no effect.
    pub(super) fn halt_batch(&mut self, batch: BatchId) {
        self.line.halt(batch, Halt::NotLeader);
    }

    pub(super) fn is_idle(&self) -> bool {
        self.line.is_empty()
    }

    /// See [`CallQueue::is_claimed_by`].
    pub(super) fn has_wallets_call_on<'a>(
        &self,
        owner: Submitter,
        txs: impl Iterator<Item = &'a Tx>,
    ) -> bool {
        self.line.is_claimed_by(owner, txs)
    }

    pub(super) fn handle_ancestor(
        &mut self,
        id: CallId,
        tx: &Tx,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        match cx.log {
            Some(_) => self.propose_ancestor(id, tx, cx),
            None => self.write_ancestor(id, tx, &mut reconciler.records, cx.clock.now),
        }
    }

    /// Judges a package as a submission would be, and changes nothing.
    pub(super) fn handle_test(
        &mut self,
        id: CallId,
        test: Test,
        reconciler: &Reconciler,
        cx: &mut Context<'_>,
    ) {
        if let Some(reply) = sizes::refuse_package(&test.txs, cx) {
            return self.reply(id, reply, cx);
        }
        let mut txs = test.txs.clone();
        self.pairing.pair_test((id, test.submitter), &mut txs, reconciler, cx);
        if let Some(check) = signature_check(&txs, reconciler, cx) {
            return self.checks.push(check, Checking::Test(id, test));
        }
        let verdict = ancestors_kept_out(&txs, reconciler, cx).and_then(|ancestors| {
            let package = ClientPackage::new(txs, ancestors, test.max_feerate);
            unpooled::test(&package.sent_by(test.submitter), reconciler, cx)
        });
        let verdict = verdict.map_err(storage_refusal).flatten();
        self.reply(id, Reply::Judged(verdict.map(|passed| passed.verdict.accepted)), cx);
    }

    /// Remembers a parent that another member is said to have refused for its fee, unless that cannot be so.
    pub(super) fn handle_parent(
        &mut self,
        parent: Tx,
        submitter: Submitter,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) {
        // The pool would read neither its witness nor its size.
        if parent.vsize() > cx.pool.limits().tx_vbytes || cx.knows(&parent) {
            return;
        }
        let mut family = vec![parent.clone()];
        family.extend(self.pairing.ancestors_of(&family, submitter, reconciler, cx));
        family.extend(ancestors_kept_out(&family, reconciler, cx).unwrap_or_default());
        let is_proven = match cx.pool.prove(&family, cx.chain).map_err(|refusal| refusal.reason) {
            Ok(()) => true,
            Err(Reason::Unverified)
                if self.checks.len() < MAX_CHECKS_FOR_A_PARENT
                    && let Some(check) = cx.pool.signature_check(&family, cx.chain) =>
            {
                return self.checks.push(check, Checking::Parent(parent, submitter));
            }
            // This member may be behind the one that judged it.
            Err(Reason::Unverified | Reason::MissingInputs) => false,
            Err(_) => return,
        };
        self.pairing.remembered.remember(submitter, parent, is_proven, cx.clock.now);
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
            Some(Checking::Test(id, test)) => self.handle_test(id, test, reconciler, cx),
            Some(Checking::Parent(tx, submitter)) => {
                self.handle_parent(tx, submitter, reconciler, cx)
            }
            None => {}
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
                Step::Judge(call) if cx.log.is_none() => self.start(ticket, call, reconciler, cx),
                Step::Finish(saving) => self.finish(ticket, saving, reconciler, cx),
                Step::Judge(call) => {
                    self.start_as_member((ticket, call), &mut ready, reconciler, cx)
                }
            };
            if is_over {
                ready.extend(self.line.leave(ticket));
            }
        }
    }

    /// A call is over, so those that waited for it go on.
    fn leave(&mut self, ticket: Ticket, reconciler: &mut Reconciler, cx: &mut Context<'_>) {
        let ready = self.line.leave(ticket);
        self.advance(ready, reconciler, cx);
    }

    fn footprint(&self, request: &Request) -> Footprint {
        match request {
            Request::Submit(submission) => self.line.footprint(&submission.txs, None),
            Request::Ladder(ladder) => {
                self.line.footprint(ladder.parents.iter().chain(&ladder.children), None)
            }
            Request::Abandon(txid) => self.line.footprint([], Some(*txid)),
            Request::Import(import) => {
                let record = &import.body.record;
                self.line.footprint(record.submitted_txs(), record.names().next())
            }
        }
    }

    /// A call as the pool is to judge it, or else the signatures that must be verified first.
    fn pair_and_verify(
        &mut self,
        call: &Waiting,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Paired, SignatureCheck> {
        // A parent that it waited for may have been refused for its fee meanwhile.
        let paired =
            self.pairing.pair((call.id, call.submitter), call.request.clone(), reconciler, cx);
        let check = match &paired.request {
            Request::Submit(submission) => signature_check(&submission.txs, reconciler, cx),
            Request::Ladder(ladder) => {
                let txs = [&*ladder.parents, &ladder.children, &paired.ancestors].concat();
                signature_check(&txs, reconciler, cx)
            }
            Request::Abandon(_) | Request::Import(_) => None,
        };
        check.map_or_else(|| Ok(Paired { memo: call.memo.clone(), ..paired }), Err)
    }

    /// Fits a reply to what its caller sent, and remembers what it refuses for fee alone.
    fn note_reply(&mut self, id: CallId, reply: &mut Reply, cx: &Context<'_>) {
        self.pairing.handle_reply(id, reply, cx);
    }

    fn reply(&mut self, id: CallId, mut reply: Reply, cx: &Context<'_>) {
        self.note_reply(id, &mut reply, cx);
        self.replies.push_back((id, reply));
    }
}

impl Stop {
    /// Ends a call that is decided.
    fn conclude(
        self,
        request: &Request,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> Reply {
        match self {
            Self::Unsaved(package, record) => {
                strangers::send_unsaved(&package, *record, reconciler, cx)
            }
            Self::Reply(reply) => *reply,
            Self::Storage(error) => failure_of(request)(error),
        }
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

/// Makes the reply by which this kind of call says that the disk failed it.
fn failure_of(request: &Request) -> fn(StorageError) -> Reply {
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
    let is_own_quota = matches!(error, StorageError::Full(_));
    Refusal { is_own_quota, ..Refusal::new(Reason::StorageFailed, error.to_string()) }
}
