//! The node's own requests to carriers, and their budgets.

use ferro_relay::{Budget, FairQueue};
use ferro_wire::carry::{Body, Key, MAX_ASKED, RENEWALS_RANK, Request};
use ferro_wire::courier::{BuilderSet, MAX_NAMES, ParcelId, Question};
use ferro_wire::{LinkId, Moment};
use rand::Rng;

use super::Sender;
use super::retries::first_wait;
use crate::Context;
use crate::builders::is_most;
use crate::contents::{question_about, request_bytes};
use crate::parcel::Parcel;
use crate::refusals::Prospect;

/// First sends, in bytes a second and at once. Urgent parcels have this much, and so have the others.
pub(super) const FIRST_BYTES: (u64, u64) = (1 << 20, 4 << 20);
/// The same for retries of each prospect. It keeps them from feeding the overload that makes answers late.
pub(super) const RETRY_BYTES: [(u64, u64); 2] = [(16 << 10, 128 << 10), (128 << 10, 1 << 20)];
/// The transactions that questions name.
pub(super) const QUESTIONS: (u64, u64) = (2_000, 512);
/// A request with more renewals than this goes behind all else, and a builder that is behind may skip it.
const FEW_RENEWALS: usize = 8;
/// The attempts that a new carrier is tried for.
const TRIED_ON_NEW_LINK: usize = 512;

/// The name under which builders keep our notices. It changes whenever no parcel has it, so that it ties together
/// no more than their questions would.
#[derive(Default)]
pub(super) struct Asker {
    pub id: u64,
    pub parcels: usize,
}

/// Why builders are asked about a parcel, the most pressing first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Doubt {
    /// It is urgent, or may have been lost on its way to most builders.
    Grave,
    /// Only a few have yet to answer. One that stalls brings such a question about every payment.
    Slight,
    /// Their answers are to be renewed.
    Renewal,
}

impl Doubt {
    pub const ALL: [Self; 3] = [Self::Grave, Self::Slight, Self::Renewal];
}

impl Sender {
    /// A new link may end a partition, so the packages that builders owe an answer cross it at once.
    pub fn handle_carrier_up(&mut self, link: LinkId, cx: &mut Context<'_>) {
        let is_stuck =
            |id: &ParcelId| self.parcels[id].is_package && !self.parcels[id].keys.is_empty();
        for id in Vec::from_iter(
            self.due.iter().map(|(_, id)| *id).take(TRIED_ON_NEW_LINK).filter(is_stuck),
        ) {
            let request = Request { is_wide: false, ..self.offer(id, self.parcels[&id].silent()) };
            send(&request, &[link], &mut self.first[1], cx);
        }
    }

    /// Sends a new parcel on its way. If that is through one carrier, returns it. Every builder answers for one that
    /// `is_heeded`.
    pub(super) fn send_first(
        &mut self,
        id: ParcelId,
        is_heeded: bool,
        cx: &mut Context<'_>,
    ) -> Option<LinkId> {
        self.stats.sent += 1;
        let carrier = self.neighbours.for_payment(&mut self.rng, cx.now);
        let mut request = self.offer(id, self.builders.others);
        request.is_urgent = self.parcels[&id].is_urgent;
        request.is_wide = request.is_urgent || self.may_be_split(cx.now);
        request.wants_summary =
            !request.is_wide && !is_heeded && carrier.is_some_and(|it| self.may_sum_up(it, cx.now));
        let summary = request.wants_summary.then(Box::default);
        self.parcels.entry(id).and_modify(|parcel| parcel.summary = summary);
        let budget = &mut self.first[usize::from(request.is_urgent)];
        if self.builders.own != 0 {
            self.for_builders.push(request);
        } else if self.parcels[&id].is_package {
            send(&request, &self.neighbours.for_package(cx.routes), budget, cx);
        } else {
            request.subscribes = !request.is_urgent;
            self.neighbours.note_payment(cx.now);
            return carrier.filter(|link| send(&request, &[*link], budget, cx));
        }
        None
    }

    /// Sends a parcel through these carriers. The first `wide` give each builder a copy, and the others' copies enter by
    /// one builder, which so passes on only one. Returns false if the budget is spent.
    pub(super) fn send_again(
        &mut self,
        id: ParcelId,
        wanted: BuilderSet,
        links: &[LinkId],
        wide: usize,
        cx: &mut Context<'_>,
    ) -> bool {
        let urgency = usize::from(self.parcels[&id].is_urgent);
        let request = Request { turn: self.rng.random(), ..self.offer(id, wanted) };
        let budget = &mut self.retries[Prospect::Good as usize][urgency];
        // Half of the budget is kept for the parcels that builders are known to lack.
        let is_sent = budget.left(cx.now) > RETRY_BYTES[urgency].1 / 2 && !links.is_empty();
        if is_sent {
            let (to_each, to_one) = links.split_at(wide.min(links.len()));
            send(&request, to_each, budget, cx);
            send(&Request { is_wide: false, ..request }, to_one, budget, cx);
        }
        self.stats.retries += u64::from(is_sent);
        is_sent
    }

    /// Asks about a parcel through every carrier.
    pub(super) fn probe(&mut self, id: ParcelId, wanted: BuilderSet, cx: &mut Context<'_>) {
        let (asker, parcel) = (self.enrol(id), &self.parcels[&id]);
        let body =
            Body::Questions([question_about(parcel.carried_id(), &parcel.contents.txs)].into());
        let request = Request { asker, turn: self.rng.random(), ..Request::patient(wanted, body) };
        let links = self.neighbours.for_retry(None, &mut self.rng);
        send(&request, &links, &mut self.first[0], cx);
    }

    pub(super) fn ask_by_carrier(&mut self, id: ParcelId, builders: BuilderSet) {
        let Parcel { is_new, is_urgent, answers, .. } = &*self.parcels[&id];
        let doubt = match builders & answers.given & !answers.holding {
            _ if *is_urgent => Doubt::Grave,
            0 if !is_new => Doubt::Renewal,
            _ if is_most(builders, self.builders.others) => Doubt::Grave,
            _ => Doubt::Slight,
        };
        add(&mut self.asking, (doubt, id), builders);
    }

    pub(super) fn resend_by_carrier(&mut self, id: ParcelId, builders: BuilderSet) {
        for (prospect, builders) in self.parcels[&id].answers.refusals.prospects(builders) {
            self.queue_for_carrier(id, builders, prospect);
        }
    }

    pub(super) fn queue_for_carrier(
        &mut self,
        id: ParcelId,
        builders: BuilderSet,
        prospect: Prospect,
    ) {
        let urgency = usize::from(self.parcels[&id].is_urgent);
        add(&mut self.lacked[prospect as usize][urgency], id, builders);
    }

    /// When the budgets next allow any of those.
    pub(super) fn carrying_at(&self) -> Moment {
        let lacked =
            self.lacked.iter().flatten().map(FairQueue::len).zip(self.retries.as_flattened());
        let queues = lacked.chain([(self.asking.len(), &self.questions)]);
        let waiting = queues.filter(|(len, _)| *len > 0);
        waiting.map(|(_, budget)| budget.solvent_at()).fold(Moment::NEVER, Moment::min)
    }

    /// Sends the parcels that builders lack, and then questions, as far as the budgets allow.
    pub(super) fn carry_queued(&mut self, cx: &mut Context<'_>) {
        for (prospect, urgency) in (0..Prospect::ALL.len()).flat_map(|it| [(it, 1), (it, 0)]) {
            while self.retries[prospect][urgency].solvent_at() <= cx.now
                && let Some((id, wanted)) = self.lacked[prospect][urgency]
                    .pop(|id, _| self.parcels[&id].contents.cost_bytes())
            {
                // A copy that is no longer needed earns no refund, and would hold up the rest.
                let Parcel { answers, is_new, .. } = &*self.parcels[&id];
                let (wanted, is_new) = (wanted & !answers.holding, *is_new);
                if wanted == 0 {
                    continue;
                }
                // Builders pass on a payment that their pools take, in batches.
                let is_wide = urgency == 1
                    || self.builders.may_fan_out(cx.now)
                    || prospect != Prospect::Good as usize;
                let request = Request { is_wide, ..self.offer(id, wanted) };
                self.retries[prospect][urgency].spend(request_bytes(&request.body), cx.now);
                self.stats.retries += 1;
                self.send_by_one(request, cx);
                let attempt = self.expect(id, wanted, None, cx.now);
                (attempt.silent, attempt.resent) =
                    (attempt.silent | wanted, attempt.resent | wanted);
                attempt.is_lacked = true;
                // The silence that came before was about a question. This copy has its own time for an answer.
                if !is_new && attempt.silent == wanted {
                    attempt.retry_at = attempt.retry_at.max(cx.now + first_wait(urgency == 1));
                }
            }
        }
        self.send_questions(cx);
    }

    fn send_questions(&mut self, cx: &mut Context<'_>) {
        let mut lots: [Vec<_>; 3] = Default::default();
        while self.questions.solvent_at() <= cx.now
            && let Some(((doubt, id), wanted)) = self.asking.pop(|_, _| 1)
        {
            let parcel = &self.parcels[&id];
            let question = question_about(parcel.carried_id(), &parcel.contents.txs);
            self.questions.spend(question.names.len() as u64, cx.now);
            let kind = if parcel.is_package { 2 } else { usize::from(doubt == Doubt::Renewal) };
            lots[kind].push((id, wanted, question));
        }
        let [mut payments, mut renewals, packages] = lots;
        if renewals.len() <= FEW_RENEWALS {
            payments.append(&mut renewals);
        }
        self.send_lots(&payments, u8::MAX, cx);
        self.send_lots(&packages, u8::MAX, cx);
        self.send_lots(&renewals, RENEWALS_RANK, cx);
    }

    pub(super) fn send_lots(
        &mut self,
        questions: &[(ParcelId, BuilderSet, Question)],
        rank: u8,
        cx: &mut Context<'_>,
    ) {
        for lot in questions.chunks(MAX_ASKED / 2) {
            let asker = lot.iter().fold(0, |_, (id, ..)| self.enrol(*id));
            let wanted = lot.iter().fold(0, |all, (_, wanted, _)| all | wanted);
            let body = Body::Questions(lot.iter().map(|(.., question)| question.clone()).collect());
            // A few builders that the others have not reached may be cut from each other too.
            let is_wide = !is_most(wanted, self.builders.others) || self.may_be_split(cx.now);
            let plain = Request::patient(wanted, body);
            let request = Request { asker, rank, is_wide, subscribes: true, ..plain };
            let carrier = self.send_by_one(request, cx);
            lot.iter().for_each(|(id, wanted, _)| _ = self.expect(*id, *wanted, carrier, cx.now));
            self.stats.questions += lot.len() as u64;
        }
    }

    /// A parcel, for each of these builders.
    pub(super) fn offer(&mut self, id: ParcelId, wanted: BuilderSet) -> Request {
        let (asker, parcel) = (self.enrol(id), &self.parcels[&id]);
        // A carrier passes on its own chain's copy of a joint. If that is a twin, no answer is known to be ours.
        let is_bare = parcel.attempt.as_ref().is_some_and(|attempt| attempt.retries % 3 == 2);
        let txs = if is_bare { parcel.contents.txs.clone() } else { parcel.contents.whole() };
        let body = Body::Parcel(parcel.carried_id(), txs);
        Request {
            asker,
            is_urgent: parcel.is_rescue(),
            turn: self.neighbours.turn,
            ..Request::urgent(wanted, body)
        }
    }

    /// Whether no single builder of a few can be left to pass a request on.
    fn may_be_split(&self, now: Moment) -> bool {
        !self.is_answered(now) && self.builders.may_fan_out(now)
    }

    /// Has statements find a parcel by its keys, and returns its asker.
    fn enrol(&mut self, id: ParcelId) -> u64 {
        let parcel = self.parcels.get_mut(&id).expect("it is a parcel");
        let asker = &mut self.askers[usize::from(parcel.is_package)];
        if asker.parcels == 0 {
            asker.id = self.rng.random();
        }
        asker.parcels += usize::from(parcel.keys.is_empty());
        let (name, contents) = (parcel.carried_id(), &parcel.contents);
        let keys = [
            (!contents.joints.is_empty()).then(|| Key::of(name, &contents.whole())),
            Some(Key::of(name, &contents.txs)),
            (contents.txs.len() > MAX_NAMES)
                .then(|| Key::asked_by(&question_about(name, &contents.txs))),
        ];
        // The last of a parcel's keys is that of its question.
        for key in keys.into_iter().flatten() {
            parcel.keys.retain(|known| *known != key);
            parcel.keys.push(key);
            self.by_key.insert(key, id);
        }
        asker.id
    }

    /// Sends a request through the carrier of payments, which it returns. A builder needs none.
    fn send_by_one(&mut self, request: Request, cx: &mut Context<'_>) -> Option<LinkId> {
        if self.builders.own != 0 {
            self.for_builders.push(request);
            return None;
        }
        let link = self.neighbours.for_payment(&mut self.rng, cx.now)?;
        cx.outbox.send(link, Request { turn: self.neighbours.turn, ..request });
        Some(link)
    }
}

pub(super) fn add<K: Copy + Ord>(
    queue: &mut FairQueue<K, BuilderSet>,
    id: K,
    builders: BuilderSet,
) {
    if builders != 0 {
        queue.insert(id, builders | queue.get(id).unwrap_or(&0));
    }
}

/// Returns whether there was a link, and the budget had anything left.
pub(super) fn send(
    request: &Request,
    links: &[LinkId],
    budget: &mut Budget,
    cx: &mut Context<'_>,
) -> bool {
    let may_send = !links.is_empty() && budget.solvent_at() <= cx.now;
    if may_send {
        budget.spend(links.len() as u64 * request_bytes(&request.body), cx.now);
        links.iter().for_each(|link| cx.outbox.send(*link, request.clone()));
    }
    may_send
}
