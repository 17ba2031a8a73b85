//! A builder's part in carrying: it signs for what carriers bring, and passes it on to the other builders.
//!
//! Only what has just entered its pool goes on whole. Of anything else the others are only asked whether they
//! hold it, so neither junk nor replays are multiplied.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{BuilderKey, Tx};
use ferro_pool::{Change, Refusal};
use ferro_relay::intake::{Outcome, Verdict, receiving_ops};
use ferro_relay::{Budget, Outbox};
use ferro_wire::carry::{Body, Finding, Key, MAX_HOPS, Request, digest_of};
use ferro_wire::courier::{BuilderSet, Question, abridged, start_of};
use ferro_wire::{LinkId, Message, Moment};

use crate::carrier::{REQUEST_OPS, arrival, is_pooled, origin_of};
use crate::context::Context;
use crate::endpoint::heavier_twin;
use crate::neighbours::Neighbours;
use crate::notices::Notices;
use crate::parcel::{MAX_REQUEST_BYTES, request_bytes};
use crate::signer::{Address, Signer};

/// Looking one name up and watching it, in the intake's operations.
const NAME_OPS: u64 = 40;
/// Passing it on to one builder, and that one's answer back.
const PASSED_NAME_OPS: u64 = 8;
/// The parcels that are passed on, in bytes a second and at once: this much of packages, and as much of
/// payments. It bounds what a bump loop makes us send. The rest are left to their senders and to gossip.
const PASSED_BYTES: (u64, u64) = (4 << 20, 16 << 20);
/// The least time between the batches of all that is not urgent.
const BATCH: Duration = Duration::from_millis(50);
/// The conflicts of a refused parcel whose leaving its sender is told of.
const WATCHED_CONFLICTS: usize = 8;

pub(crate) struct Exchange {
    pub signer: Signer,
    pub notices: Notices,
    own: BuilderSet,
    /// The requests whose parcels the intake has, by token. Its queue bounds them.
    judging: BTreeMap<u64, Request>,
    tokens: u64,
    passed: [Budget; 2],
    batch: Vec<(LinkId, Message)>,
    next_batch_at: Moment,
    pub passed_on: u64,
    pub dropped: u64,
}

impl Exchange {
    pub fn new(key: BuilderKey, epoch: u64, seed: u64, now: Moment) -> Self {
        Self {
            own: ferro_relay::heartbeats::bit_of(key.index()),
            signer: Signer::new(key, epoch),
            notices: Notices::new(seed),
            judging: BTreeMap::new(),
            tokens: 0,
            passed: [PASSED_BYTES; 2].map(|(rate, burst)| Budget::new(rate, burst, now)),
            batch: Vec::new(),
            next_batch_at: now,
            passed_on: 0,
            dropped: 0,
        }
    }

    pub fn handle_request(
        &mut self,
        link: LinkId,
        request: Request,
        neighbours: &Neighbours,
        cx: &mut Context<'_>,
    ) {
        match &request.body {
            Body::Parcel(_, txs) if !is_pooled(txs, cx.pool) => {
                self.tokens += 1;
                cx.intake.submit(arrival(link, &request, txs, self.tokens), cx.pool);
                self.judging.insert(self.tokens, request);
            }
            Body::Parcel(_, txs) => {
                if self.pay(link, &request, receiving_ops(txs), cx) {
                    self.answer_parcel(link, &request, None, cx);
                    self.ask_others(link, request, neighbours, cx);
                }
            }
            Body::Questions(questions) => {
                if self.pay(link, &request, NAME_OPS * names(questions), cx) {
                    self.answer_questions(link, &request, questions, cx);
                    self.ask_others(link, request, neighbours, cx);
                }
            }
        }
    }

    pub fn handle_verdict(
        &mut self,
        verdict: Verdict,
        neighbours: &Neighbours,
        cx: &mut Context<'_>,
    ) {
        let request = verdict.token.and_then(|token| self.judging.remove(&token));
        let Some((link, mut request)) = verdict.origin.link().zip(request) else { return };
        let (refusal, is_new) = match verdict.outcome {
            Outcome::Accepted(accepted) => {
                cx.outbox.credit(link, accepted.fee_gain_sat());
                let twin = heavier_twin(&verdict.txs, cx.pool);
                (twin.map(|(_, refusal)| refusal), accepted.has_added())
            }
            Outcome::Refused { refusal, .. } | Outcome::Invalid(refusal) => (Some(refusal), false),
            Outcome::Dropped => return,
        };
        self.answer_parcel(link, &request, refusal.as_ref(), cx);
        let copies = neighbours.builders(request.wanted).count() as u64;
        if let Body::Parcel(_, txs) = &mut request.body
            && is_new
            && copies > 0
        {
            *txs = Arc::from(cx.pool.sendable(txs, false, cx.view));
            let (is_left, bytes) = (!txs.is_empty(), request_bytes(&request.body));
            let budget = &mut self.passed[usize::from(request.is_urgent)];
            if is_left && bytes <= MAX_REQUEST_BYTES && budget.try_spend(copies * bytes, cx.now) {
                self.passed_on += 1;
                request.path.push(link.0);
                return self.pass_on(&request, neighbours, cx.outbox);
            }
        }
        self.ask_others(link, request, neighbours, cx);
    }

    /// Gives a request to each of its wanted builders that we have a link to.
    pub fn pass_on(&mut self, request: &Request, neighbours: &Neighbours, outbox: &mut Outbox) {
        for (wanted, link) in
            neighbours.builders(request.wanted).filter(|_| request.path.len() <= MAX_HOPS)
        {
            self.send(
                link,
                Request { wanted, ..request.clone() }.into(),
                request.is_urgent,
                outbox,
            );
        }
    }

    /// Sends a message at once, or with the next batch.
    pub fn send(&mut self, link: LinkId, message: Message, is_urgent: bool, outbox: &mut Outbox) {
        if is_urgent { outbox.send(link, message) } else { self.batch.push((link, message)) }
    }

    pub fn handle_pool_change(&mut self, change: &Change) {
        for (to, key) in self.notices.handle_change(change).into_iter().flatten() {
            self.signer.add(to, [(key, Finding::Lacking)], true);
        }
    }

    pub fn poll_timeout(&self) -> Moment {
        let batch_at = if self.batch.is_empty() { Moment::NEVER } else { self.next_batch_at };
        self.signer.poll_timeout().min(batch_at)
    }

    pub fn handle_timeout(&mut self, outbox: &mut Outbox, now: Moment) {
        self.signer.handle_timeout(outbox, now);
        if !self.batch.is_empty() && self.next_batch_at <= now {
            self.next_batch_at = now + BATCH;
            self.batch.sort_by_key(|(link, _)| *link);
            self.batch.drain(..).for_each(|(link, message)| outbox.send(link, message));
        }
    }

    fn answer_parcel(
        &mut self,
        link: LinkId,
        request: &Request,
        refusal: Option<&Refusal>,
        cx: &Context<'_>,
    ) {
        let Body::Parcel(id, txs) = &request.body else { return };
        let (to, key) = (Address { link, path: request.path.clone() }, Key::of(*id, txs));
        let mut watch_if_pooled = |txid| {
            cx.pool.contains(&txid).then(|| self.notices.watch(start_of(&txid), &to, key)).is_some()
        };
        let finding = if let Some(refusal) = refusal {
            refusal
                .conflicts
                .iter()
                .take(WATCHED_CONFLICTS)
                .for_each(|txid| _ = watch_if_pooled(*txid));
            Finding::Refused(digest_of(txs), abridged(refusal))
        } else {
            // A later package of the same slice may have displaced it already.
            let is_held = |txid| watch_if_pooled(txid) || cx.view.confirmed_height(&txid).is_some();
            if txs.iter().map(Tx::txid).all(is_held) { Finding::Holding } else { Finding::Lacking }
        };
        let is_urgent = request.is_urgent || finding != Finding::Holding;
        self.signer.add(to, [(key, finding)], is_urgent);
    }

    fn answer_questions(
        &mut self,
        link: LinkId,
        request: &Request,
        questions: &[Question],
        cx: &Context<'_>,
    ) {
        if request.wanted & self.own == 0 {
            return;
        }
        let to = Address { link, path: request.path.clone() };
        let findings = questions.iter().map(|question| {
            let key = Key::asked_by(question);
            let held = question.find_in(cx.pool, |start| self.notices.has_confirmed(start));
            held.iter().flatten().for_each(|tx| self.notices.watch(start_of(&tx.txid()), &to, key));
            (key, if held.is_some() { Finding::Holding } else { Finding::Lacking })
        });
        self.signer.add(to.clone(), findings, request.is_urgent);
    }

    /// Asks the other wanted builders whether they hold what a request is about.
    fn ask_others(
        &mut self,
        link: LinkId,
        mut request: Request,
        neighbours: &Neighbours,
        cx: &mut Context<'_>,
    ) {
        let copies = neighbours.builders(request.wanted).count() as u64;
        let questions = match &request.body {
            _ if copies == 0 => return,
            Body::Parcel(id, txs) => Question::new(*id, txs).into_iter().collect(),
            Body::Questions(questions) => questions.clone(),
        };
        if self.pay(
            link,
            &request,
            copies * (REQUEST_OPS + PASSED_NAME_OPS * names(&questions)),
            cx,
        ) {
            request.body = Body::Questions(questions);
            request.path.push(link.0);
            self.pass_on(&request, neighbours, cx.outbox);
        }
    }

    /// Charges work that adds nothing to the pool, unless that would put the link over its share and so
    /// hold up its parcels. Returns whether the work is to be done.
    fn pay(&mut self, link: LinkId, request: &Request, ops: u64, cx: &mut Context<'_>) -> bool {
        let origin = origin_of(link, request);
        cx.intake.charge(origin, REQUEST_OPS, cx.now, cx.outbox);
        let can_pay = ops <= cx.intake.left_ops(origin);
        if can_pay {
            cx.intake.charge(origin, ops, cx.now, cx.outbox);
        }
        self.dropped += u64::from(!can_pay);
        can_pay
    }
}

fn names(questions: &[Question]) -> u64 {
    questions.iter().map(|question| question.names.len() as u64).sum()
}
