//! A builder's part in carrying: it signs for what carriers bring, and passes it on to the other builders.
//!
//! A parcel that is pooled or has paid goes on whole, the first time. So do a few that were outbid or come again, since the others may
//! take them, or owe a quote. Of anything else the others are only asked whether they hold it, so
//! neither junk nor replays are multiplied.

use std::time::Duration;

use ferro_chain::BuilderKey;
use ferro_relay::intake::receiving_ops;
use ferro_relay::{Budget, childless};
use ferro_wire::carry::{Body, Finding, Key, MAX_HOPS, RENEWALS_RANK, Request, digest_of};
use ferro_wire::courier::{Answer, BuilderSet, Question, start_of};
use ferro_wire::{LinkId, Message, Moment};

use super::excess::Excess;
use super::judge::{Judge, NAME_OPS, Offer};
use super::mesh::Mesh;
use super::payments::{Batch, Entered, Taking};
use super::signer::{Address, Signer};
use super::watches::{Watch, Watches};
use crate::builders::{FEW, is_most};
use crate::carrier::{REQUEST_OPS, blameless, is_pooled, origin_of, paid_bytes, priority_of};
use crate::contents::{MAX_REQUEST_BYTES, question_about, request_bytes};
use crate::context::Context;
use crate::neighbours::Neighbours;

/// Passing one name on to one builder, and that one's answer back, in the intake's operations.
const PASSED_NAME_OPS: u64 = 8;
/// The parcels that are passed on, in bytes a second and at once: this much of packages, and as much of
/// payments. It bounds what a bump loop makes us send. The rest are left to their senders and to gossip.
const PASSED_BYTES: (u64, u64) = (4 << 20, 16 << 20);
/// A narrow builder passes on so many times less. A neighbour that uses it as a carrier has two others.
const NARROW_COST: u64 = 64;
/// As the first, for parcels that were outbid, or come again. Nobody has paid for those, so this is all the free relay that there is.
const UNPAID_BYTES: (u64, u64) = (64 << 10, 256 << 10);
/// What the others are sent of strangers' unpaid requests, questions included, before busy links are left out.
const STRANGERS_BYTES: (u64, u64) = (32 << 10, 256 << 10);
/// The requests that the others are asked about, counted once for each of them, a second and at once: 50 a second among 40.
/// Every node has budgets of its own, so only this bounds what their retries together make builders send each other.
const ASKED_ON: (u64, u64) = (2_000, 8_000);
/// While most builders say that they have lately been full, each counts this many times. All that has had no receipt
/// meanwhile comes again, and would fill them anew.
const RECOVERING_COST: u64 = 16;
/// What each of those counts as at least, toward a flood.
const ASKED_BYTES: u64 = 64;
/// Among many builders, the urgent messages that are passed on singly, a second and at once. One rescue that enters here
/// makes 78 of them, so a busy source's would fill our network. Any more share the batches' packets.
const SINGLY: (u64, u64) = (2_000, 1_000);
/// The least time between the batches of all that is not urgent. It is twice that if a batch goes by many links,
/// and six times while most builders are short of packets.
const BATCH: (Duration, usize) = (Duration::from_millis(50), 16);

pub(crate) struct Exchange {
    pub signer: Signer,
    pub mesh: Mesh,
    pub entered: Entered,
    pub taking: Taking,
    passed: [Budget; 2],
    unpaid: Budget,
    asked_on: Budget,
    singly: Budget,
    /// For low ranks and for high ones, so that a carrier's busy neighbours take nothing from its quiet ones.
    strangers: [Excess; 2],
    batch: Vec<(LinkId, Message)>,
    next_batch_at: Moment,
    pub passed_on: u64,
    pub dropped: u64,
}

/// Why the other builders should have a parcel whole.
#[derive(Clone, Copy)]
enum Ground {
    New,
    Unpaid,
    /// Our chain has it, and theirs may not.
    Confirmed,
}

impl Exchange {
    pub fn new(key: BuilderKey, epoch: u64, seed: u64, now: Moment) -> Self {
        Self {
            mesh: Mesh::new(ferro_relay::heartbeats::bit_of(key.index())),
            signer: Signer::new(key, epoch, seed),
            entered: Entered::new(epoch),
            taking: Taking::default(),
            passed: [PASSED_BYTES; 2].map(|(rate, burst)| Budget::new(rate, burst, now)),
            unpaid: Budget::new(UNPAID_BYTES.0, UNPAID_BYTES.1, now),
            asked_on: Budget::new(ASKED_ON.0, ASKED_ON.1, now),
            singly: Budget::new(SINGLY.0, SINGLY.1, now),
            strangers: [STRANGERS_BYTES; 2].map(|bytes| Excess::new(bytes, now)),
            batch: Vec::new(),
            next_batch_at: now,
            passed_on: 0,
            dropped: 0,
        }
    }

    pub(super) fn handle_peer_down(&mut self, link: LinkId) {
        self.strangers.iter_mut().for_each(|excess| excess.handle_peer_down(link));
    }

    pub(super) fn handle_request(
        &mut self,
        (link, mut request): (LinkId, Box<Request>),
        judge: &mut Judge,
        neighbours: &Neighbours,
        cx: &mut Context<'_>,
    ) {
        let Request { asker, is_urgent, .. } = *request;
        let origin = origin_of(link, &request);
        let watch = |key| Watch::Carried { asker, key, is_urgent };
        let found = |is_held| if is_held { Finding::Holding } else { Finding::Lacking };
        let is_new = matches!(&request.body, Body::Parcel(_, txs) if !is_pooled(txs, cx.pool));
        // No answer to a retry or a question would be in time.
        if self.mesh.is_congested(cx.now) && !is_new && !request.is_first_copy() {
            return self.dropped += 1;
        }
        self.signer.subscribe((link, &request), false, &mut judge.watches, cx.now);
        if let Body::Questions(questions) = &mut request.body {
            // To say that those are lacking would have them sent again, behind the same backlog.
            let is_open = |question: &&Question| !judge.is_judging(Key::asked_by(question));
            *questions = questions.iter().filter(is_open).cloned().collect();
        }
        match request.body.clone() {
            Body::Parcel(id, txs) if is_new => {
                let offer = Offer::new(
                    origin,
                    watch(Key::of(id, &txs)),
                    priority_of(&request),
                    Some(request),
                );
                if !judge.submit(offer, &txs, cx) {
                    cx.intake.charge(origin, REQUEST_OPS + receiving_ops(&txs), cx.now, cx.outbox);
                }
                return;
            }
            Body::Parcel(id, txs) if self.pay(link, &request, receiving_ops(&txs), cx) => {
                let (key, childless) = (Key::of(id, &txs), childless(&txs));
                // While all recover, gossip has spread what we hold, and each of a retry's eight copies would seem first.
                let is_first = (request.is_first_copy() || !self.mesh.is_recovering)
                    && childless.iter().all(|txid| !judge.watches.is_watched(start_of(txid)));
                self.answer(
                    link,
                    &request,
                    [(key, found(judge.holds(watch(key), &childless, cx)))],
                );
                let is_for_others = self.is_for_others(&request);
                let ground =
                    is_first.then_some(Ground::New).or(is_for_others.then_some(Ground::Unpaid));
                if is_first || !self.is_of_a_flood(link, &request, cx) {
                    self.tell_others(link, *request, ground, neighbours, cx);
                }
                return;
            }
            Body::Questions(_) if request.wanted & self.mesh.own == 0 => {}
            // Late answers bring renewals, which would make them later still. Their source will ask again.
            Body::Questions(_) if request.rank <= RENEWALS_RANK && cx.intake.is_behind() => {}
            Body::Questions(questions)
                if self.pay(link, &request, NAME_OPS * names(&questions), cx) =>
            {
                let findings = questions.iter().map(|question| {
                    let key = Key::asked_by(question);
                    (key, found(judge.answer(watch(key), question, cx.pool)))
                });
                self.answer(link, &request, findings);
            }
            _ => return,
        }
        if !self.is_of_a_flood(link, &request, cx) {
            self.ask_others(link, *request, neighbours, cx);
        }
    }

    pub(super) fn handle_judged(
        &mut self,
        offer: Offer,
        watches: &mut Watches,
        neighbours: &Neighbours,
        cx: &mut Context<'_>,
    ) {
        let Some((link, mut request)) = offer.origin.link().zip(offer.request) else { return };
        let (Watch::Carried { key, .. }, Body::Parcel(_, txs)) = (offer.watch, &request.body)
        else {
            return;
        };
        let finding = match offer.answer {
            Answer::Holding => Finding::Holding,
            Answer::Refused(refusal) => Finding::Refused(digest_of(txs), refusal),
            Answer::Later => return,
        };
        let is_for_others = self.is_for_others(&request);
        let wants_quotes = request.is_urgent || is_for_others;
        let is_outbid = matches!(&finding, Finding::Refused(_, refusal)
            if !refusal.conflicts.is_empty() || wants_quotes && refusal.shortfall_sat.or(refusal.bump_sat()).is_some());
        let ground = if offer.paid_sat.is_some() {
            self.signer.subscribe((link, &request), true, watches, cx.now);
            Some(Ground::New)
        } else if finding == Finding::Holding {
            is_for_others.then_some(Ground::Confirmed)
        } else {
            // A large parcel's repeats come as junk. Those may have half of the budget, or a builder that no carrier
            // reaches would never give its quote.
            let is_spare = request.wanted & self.mesh.own == 0
                && self.unpaid.left(cx.now) > UNPAID_BYTES.1 / 2;
            (is_outbid && (request.rank > 0 || is_spare)).then_some(Ground::Unpaid)
        };
        // A replay is never summed up, so it leaves a watch at every builder, and none passes it on again.
        let is_new = finding == Finding::Holding && offer.paid_sat.is_some_and(|sat| sat > 0);
        match is_new.then(|| self.sum_up((link, &request), key, neighbours, cx)).flatten() {
            Some(builders) => request.wanted &= !builders,
            None => self.answer(link, &request, [(key, finding)]),
        }
        let paid = paid_bytes(&request, offer.paid_sat.unwrap_or(0));
        let is_paid = paid > 0 && (!request.is_urgent || paid >= offer.bytes);
        if is_paid || !self.is_of_a_flood(link, &request, cx) {
            self.tell_others(link, *request, ground, neighbours, cx);
        }
    }

    /// Puts a payment into the next batch, if its source asks for that and most builders can have it so. Returns those.
    fn sum_up(
        &mut self,
        (link, request): (LinkId, &Request),
        key: Key,
        neighbours: &Neighbours,
        cx: &mut Context<'_>,
    ) -> Option<BuilderSet> {
        let Body::Parcel(_, txs) = &request.body else { return None };
        if !request.wants_summary
            || request.is_urgent
            || self.mesh.is_narrow
            || !is_pooled(txs, cx.pool)
        {
            return None;
        }
        // Those that must pass it on further get it as any other parcel.
        let mut links = self.mesh.shares(self.mesh.wanted_by(request, cx.now), neighbours);
        let direct = Vec::from_iter(neighbours.builders(request.wanted));
        links.retain(|way| direct.contains(way) && neighbours.summing.contains(&way.1));
        let builders = links.iter().map(|(bit, _)| bit).sum();
        let (budget, cost) =
            (&mut self.passed[0], links.len() as u64 * request_bytes(&request.body));
        let address = Address { link, path: request.path.clone() };
        let is_summed = is_most(builders, self.mesh.all)
            && budget.left(cx.now) >= cost
            && self.entered.gather(request, (key, address), &links);
        is_summed.then(|| {
            budget.spend(cost, cx.now);
            self.passed_on += 1;
            builders
        })
    }

    /// Answers a fellow's batch, if that is done. By our own link to it, the answer shares the packet of our next batch.
    pub fn answer_batch(&mut self, batch: Option<Batch>, neighbours: &Neighbours) {
        let Some(batch) = batch else { return };
        let (_, link) = neighbours.builders(batch.from.0).next().unwrap_or(batch.from);
        self.batch.push((link, batch.answer().into()));
    }

    /// Counts an unpaid request, and returns whether the other builders are to be spared it.
    fn is_of_a_flood(&mut self, link: LinkId, request: &Request, cx: &Context<'_>) -> bool {
        // A bump loop has credit. No carrier has looked at what it sends us itself.
        let is_unvetted = request.is_urgent && request.path.is_empty();
        let least_bytes = ASKED_BYTES * u64::from((request.wanted & self.mesh.ready).count_ones());
        let excess = &mut self.strangers[usize::from(request.rank > u8::MAX / 2)];
        let is_of_a_flood = request.wanted & !self.mesh.own != 0
            && (is_unvetted || cx.intake.is_stranger(origin_of(link, request)))
            && excess.is_exceeded_by(link, request_bytes(&request.body).max(least_bytes), cx.now);
        self.dropped += u64::from(is_of_a_flood);
        is_of_a_flood
    }

    /// What is sent again for the others alone is lacking there, or owed a quote.
    fn is_for_others(&self, request: &Request) -> bool {
        request.rank > 0 && request.wanted & self.mesh.own == 0
    }

    /// Gives the other wanted builders a parcel for which there is a `ground`, and asks them about any other.
    fn tell_others(
        &mut self,
        link: LinkId,
        mut request: Request,
        ground: Option<Ground>,
        neighbours: &Neighbours,
        cx: &mut Context<'_>,
    ) {
        let shares = self.mesh.shares(request.wanted, neighbours);
        let (origin, is_for_others) = (origin_of(link, &request), self.is_for_others(&request));
        if let Body::Parcel(id, txs) = &request.body
            && let Some(ground) = ground
            && !shares.is_empty()
        {
            let (txs, budget) = match ground {
                Ground::New => {
                    (blameless(txs, origin, cx), &mut self.passed[usize::from(request.is_urgent)])
                }
                Ground::Unpaid => (txs.clone(), &mut self.unpaid),
                Ground::Confirmed => (blameless(txs, origin, cx), &mut self.unpaid),
            };
            let (is_left, body) = (!txs.is_empty(), Body::Parcel(*id, txs));
            let bytes = request_bytes(&body);
            let cost = bytes * if self.mesh.is_narrow { NARROW_COST } else { 1 };
            // A large parcel that is sent again goes to as many as the budget covers, and spreads from those by gossip.
            let is_covered = is_for_others || budget.left(cx.now) >= shares.len() as u64 * cost;
            let (may_pass, mut wanted) = (is_left && is_covered && bytes <= MAX_REQUEST_BYTES, 0);
            for (share, _) in shares.into_iter().filter(|_| may_pass) {
                if budget.left(cx.now) >= cost.min(UNPAID_BYTES.1) {
                    budget.spend(cost, cx.now);
                    wanted |= share;
                }
            }
            if wanted != 0 {
                self.passed_on += 1;
                let mut whole = Request { wanted, body, ..request.clone() };
                whole.path.push(link.0);
                self.pass_on(&whole, neighbours, cx);
                request.wanted &= !wanted;
            }
        }
        self.ask_others(link, request, neighbours, cx);
    }

    /// Sends a request on its way to each of its wanted builders.
    pub fn pass_on(&mut self, request: &Request, neighbours: &Neighbours, cx: &mut Context<'_>) {
        // Among strained builders, only a rescue's first copy leaves outside a batch.
        let is_urgent = request.is_urgent && (request.is_wide || !self.mesh.is_strained);
        let shares = self.mesh.shares(self.mesh.wanted_by(request, cx.now), neighbours);
        for (wanted, link) in shares.into_iter().filter(|_| request.path.len() <= MAX_HOPS) {
            let request = Request { wanted, is_urgent, wants_summary: false, ..request.clone() };
            self.send(link, request.into(), is_urgent, cx);
        }
    }

    /// Sends a message at once, or with the next batch.
    pub fn send(&mut self, link: LinkId, message: Message, is_urgent: bool, cx: &mut Context<'_>) {
        if is_urgent && (self.mesh.ready.count_ones() <= FEW || self.singly.try_spend(1, cx.now)) {
            cx.outbox.send(link, message)
        } else {
            self.batch.push((link, message))
        }
    }

    pub(super) fn poll_patient(&self) -> Moment {
        self.signer.due_at(false).min(self.batch_at()).min(self.entered.poll_timeout())
    }

    fn batch_at(&self) -> Moment {
        if self.batch.is_empty() && !self.entered.is_waiting() {
            Moment::NEVER
        } else {
            self.next_batch_at
        }
    }

    pub(super) fn send_patient(&mut self, judge: &mut Judge, cx: &mut Context<'_>) {
        self.entered.tell(self.mesh.all, &mut self.signer, judge, cx);
        let (outbox, now) = (&mut *cx.outbox, cx.now);
        self.signer.sign(false, &judge.watches, outbox, now);
        if self.batch_at() <= now {
            self.batch.sort_by_key(|(link, _)| *link);
            let links = self.batch.chunk_by(|one, other| one.0 == other.0).count();
            let links = links.max(self.entered.send(outbox, now));
            self.next_batch_at = now
                + BATCH.0
                    * if self.mesh.is_recovering { 6 } else { 1 + u32::from(links > BATCH.1) };
            self.batch.drain(..).for_each(|(link, message)| outbox.send(link, message));
        }
    }

    fn answer(
        &mut self,
        link: LinkId,
        request: &Request,
        findings: impl IntoIterator<Item = (Key, Finding)>,
    ) {
        let to = Address { link, path: request.path.clone() };
        // While all recover, the answers to retries share the batches' packets.
        let is_urgent = request.is_urgent && (request.is_first_copy() || !self.mesh.is_recovering);
        self.signer.add((request.asker, Some(to)), findings, is_urgent);
    }

    /// Asks the other wanted builders whether they hold what a request is about.
    fn ask_others(
        &mut self,
        link: LinkId,
        mut request: Request,
        neighbours: &Neighbours,
        cx: &mut Context<'_>,
    ) {
        let copies = self.mesh.shares(request.wanted, neighbours).len() as u64;
        let questions = match &request.body {
            _ if copies == 0 => return,
            // Its carrier took it for junk. If it is not, its source will ask.
            Body::Parcel(..) if request.rank == 0 => return,
            Body::Parcel(id, txs) => [question_about(*id, txs)].into(),
            Body::Questions(questions) => questions.clone(),
        };
        // A quarter of the burst is kept for rescues, and another for links that have credit.
        let is_stranger = cx.intake.is_stranger(origin_of(link, &request));
        let kept = (u64::from(!request.is_urgent) + u64::from(is_stranger)) * ASKED_ON.1 / 4;
        let cost = copies * if self.mesh.is_recovering { RECOVERING_COST } else { 1 };
        if self.asked_on.left(cx.now) < kept + cost {
            return self.dropped += 1;
        }
        // A retry's question can wait for a batch.
        request.is_urgent &= request.is_wide;
        if self.pay(
            link,
            &request,
            copies * (REQUEST_OPS + PASSED_NAME_OPS * names(&questions)),
            cx,
        ) {
            self.asked_on.spend(cost, cx.now);
            request.body = Body::Questions(questions);
            request.path.push(link.0);
            self.pass_on(&request, neighbours, cx);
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
