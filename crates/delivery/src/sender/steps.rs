//! The loop's steps, and the timers that lead from one to the next.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_relay::Budget;
use ferro_relay::heartbeats::bit_of;
use ferro_wire::carry::{Body, MAX_ASKED, Request};
use ferro_wire::courier::{BuilderSet, ParcelId, Question};
use ferro_wire::{LinkId, Moment};

use super::{DOUBTFUL_PAYMENTS, Sender, Shipment, WAIT};
use crate::Context;
use crate::neighbours::Links;
use crate::parcel::request_bytes;

/// The time between renewals. All of a node's go together, so that they share messages.
pub(super) const ROUND: Duration = Duration::from_secs(4);
/// The least time between the loop's turns, unless one leaves work undone.
const TURN: Duration = Duration::from_millis(100);
/// A parcel is sent again at most once in this time, however fast a rival's bump loop displaces it.
const REST: Duration = Duration::from_millis(400);
/// A payment goes by courier once builders have been silent for this long. That takes under two seconds more.
const LAST_RESORT: Duration = Duration::from_millis(7_500);
/// The same for one that had been delivered, since its loss may have taken a round to notice.
const LAST_RESORT_AGAIN: Duration = Duration::from_millis(4_500);
/// No carrier leads to a builder that has signed nothing for us in this time.
const UNREACHED: Duration = Duration::from_secs(7);
/// The shipments that are looked at in one turn, and the parcels that are sent in one.
const LOOKS_PER_TURN: usize = 512;
const SENDS_PER_TURN: usize = 512;
/// Each round looks at this many of the courier's best parcels, and at as many of the others in turn.
const SWEPT: usize = 256;

impl Sender {
    pub fn poll_timeout(&self) -> Moment {
        let timers = [
            self.due.first().map(|(at, _)| *at),
            self.on_trial.front().map(|(at, _)| *at),
            (!self.asking.is_empty()).then(|| self.questions.solvent_at()),
            (!self.lacked.is_empty()).then_some(self.next_resend_at),
            (!self.courier.is_idle()).then_some(self.next_round_at),
        ];
        let turn_at = timers.into_iter().flatten().min().unwrap_or(Moment::NEVER);
        turn_at.max(self.next_turn_at)
    }

    pub fn handle_timeout(&mut self, cx: &mut Context<'_>) {
        let (now, due_at) = (cx.now, self.poll_timeout());
        if now < due_at {
            return;
        }
        self.next_turn_at = now + TURN;
        // After a stall of ours, nobody counts as silent until the answers that waited have been read.
        let look_at = self.due.first().map_or(now, |(at, _)| due_at.max(*at));
        if now - look_at > 5 * TURN && !std::mem::replace(&mut self.has_stalled, true) {
            self.next_turn_at = now + 3 * TURN;
            return;
        }
        self.has_stalled = false;
        if self.next_round_at <= now {
            self.next_round_at = now + ROUND;
            self.sweep(cx);
        }
        for looks in 1.. {
            if let Some((_, id)) = self.on_trial.pop_front_if(|(at, _)| *at <= now) {
                self.adopt(id, true, cx);
            } else if let Some(&(_, id)) = self.due.first().filter(|(at, _)| *at <= now) {
                self.look(id, cx);
            } else {
                break;
            }
            if looks == LOOKS_PER_TURN {
                self.next_turn_at = now;
                break;
            }
        }
        self.resend(cx);
        self.ask(cx);
    }

    /// A new link may end a partition, so the best packages that builders owe an answer cross it at once.
    pub fn handle_carrier_up(&mut self, link: LinkId, cx: &mut Context<'_>) {
        let is_stuck = |shipment: &&Shipment| {
            shipment.is_package && shipment.attempt.is_some() && shipment.silent != 0
        };
        for shipment in self.shipments.values().take(LOOKS_PER_TURN).filter(is_stuck) {
            send(&shipment.request(shipment.silent), &[link], &mut self.first[1], cx);
        }
    }

    /// A builder has a new tip, so the best packages that it has refused, or not answered, go to it again at once.
    pub fn handle_builders_block(&mut self, builder: u16) {
        let bit = bit_of(builder);
        for (id, shipment) in self.shipments.iter_mut().take(4 * LOOKS_PER_TURN) {
            let has_refused =
                || shipment.signed.refusals.iter().any(|(other, ..)| *other == builder);
            if shipment.is_package
                && (shipment.is_new && shipment.silent & bit != 0 || has_refused())
            {
                (shipment.lacking, shipment.is_new) = (shipment.lacking | bit, true);
                self.lacked.insert(*id);
            }
        }
    }

    pub(super) fn send_first(&mut self, id: ParcelId, cx: &mut Context<'_>) {
        let shipment = self.shipments.get_mut(&id).expect("it has just been made");
        let request =
            Request { is_wide: shipment.is_package, ..shipment.request(self.builders.others) };
        let (budget, mut carrier) = (&mut self.first[usize::from(shipment.is_package)], None);
        if self.builders.own != 0 {
            self.for_builders.push(request);
        } else if shipment.is_package {
            send(&request, &self.neighbours.for_package(cx.routes), budget, cx);
        } else {
            let link = self.neighbours.for_payment(&mut self.rng, cx.now);
            carrier = link.filter(|link| send(&request, &[*link], budget, cx));
        }
        shipment.is_new = true;
        shipment.expect(self.builders.others, carrier, cx.now);
        self.stats.sent += 1;
    }

    /// Finds the courier's parcels that some builders no longer answer it about.
    fn sweep(&mut self, cx: &mut Context<'_>) {
        if !self.permissions.packages_by_carrier {
            return;
        }
        let lot = |after| Vec::from_iter(self.courier.open_after(after).take(SWEPT));
        let best = lot(None);
        let others = lot(self.last_swept.max(best.last().copied()));
        self.last_swept = others.last().copied().filter(|_| others.len() == SWEPT);
        best.into_iter().chain(others).for_each(|id| self.adopt(id, false, cx));
    }

    /// Makes one of the courier's parcels a shipment, if builders have not answered it.
    fn adopt(&mut self, id: ParcelId, is_new: bool, cx: &mut Context<'_>) {
        let contents = self.courier.contents(id).filter(|_| !self.shipments.contains_key(&id));
        let Some(contents) = contents else { return };
        let missing =
            self.builders.audience(id.priority, cx.now).missing(!self.courier.answered(id, cx.now));
        let was_delivered = missing != 0 && self.courier.delivery(id, cx.now).is_some();
        if missing == 0 || !self.insert(id, contents.clone(), true, cx) {
            return;
        }
        let shipment = self.shipments.get_mut(&id).expect("it has just been made");
        (shipment.is_new, shipment.is_told) = (is_new, was_delivered);
        if is_new {
            shipment.expect(missing, None, cx.now);
            self.send_to_all(id, missing, cx);
        } else {
            self.asking.insert(id);
        }
    }

    /// Takes a shipment's next step.
    fn look(&mut self, id: ParcelId, cx: &mut Context<'_>) {
        let (now, wait) = (cx.now, self.wait());
        let shipment = self.shipments.get_mut(&id).expect("it is due");
        let (audience, answered) =
            (self.builders.audience(shipment.priority, now), self.courier.answered(id, now));
        if shipment.is_package && answered != 0 && audience.missing(!answered) == 0 {
            self.review_delivery(id, now);
            return self.remove(id);
        }
        let missing = audience.missing(shipment.silent & !answered);
        let Some(attempt) = &mut shipment.attempt else {
            self.asking.insert(id);
            return self.look_again_at(id, self.next_round_at);
        };
        let age = now - attempt.began_at;
        if missing == 0 {
            (shipment.attempt, shipment.is_new, shipment.resent) = (None, false, 0);
            return self.look_again_at(id, self.next_round_at);
        }
        let is_unheard = attempt.answers_left > 0;
        if let Some(carrier) = attempt.carrier.take().filter(|_| is_unheard) {
            self.neighbours.note_failure(carrier);
        }
        let unreached = self.builders.unreached(missing, now.earlier_by(UNREACHED));
        if is_unheard && unreached == 0 && attempt.retries == 0 {
            self.lag = (31 * self.lag + wait) / 32;
        }
        attempt.retries = attempt.retries.saturating_add(1);
        let retries = attempt.retries;
        let mut next_at = now + if retries > 3 { ROUND } else { wait };
        if !shipment.is_package
            && self.permissions.payments_by_courier
            && self.courier.leaves_out(id, missing)
        {
            let patience = if shipment.is_new { LAST_RESORT } else { LAST_RESORT_AGAIN };
            let is_overdue = age >= patience;
            let kept = if shipment.is_new { 0 } else { DOUBTFUL_PAYMENTS.1 / 2 };
            let has_turn = (is_overdue || retries > 1 && is_unheard)
                && self.doubtful_payments.left(now) > kept
                && self.doubtful_payments.try_spend(1, now);
            let builders = if has_turn { missing } else { unreached };
            if has_turn || is_overdue && unreached != 0 {
                self.stats.payments_by_courier += u64::from(!self.courier.carries(id));
                let payment = (id, shipment.contents.clone());
                self.courier.send_payment(payment, builders, shipment.is_new, cx.outbox, now);
            } else if !is_overdue {
                next_at = next_at.min(attempt.began_at + patience);
            }
        }
        if !shipment.is_package && shipment.is_new && is_unheard && retries == 2 {
            self.slow_payments.push(shipment.contents.txs.clone());
        }
        // While builders that carriers do reach are slow, more copies of a payment would only slow them further.
        if shipment.is_package || unreached != 0 || wait == WAIT[0] {
            self.send_to_all(id, missing, cx);
        } else {
            self.asking.insert(id);
        }
        self.look_again_at(id, next_at);
    }

    fn look_again_at(&mut self, id: ParcelId, at: Moment) {
        let shipment = self.shipments.get_mut(&id).expect("it is a shipment");
        self.due.remove(&(std::mem::replace(&mut shipment.due_at, at), id));
        self.due.insert((at, id));
    }

    /// Sends a parcel through every carrier. If the budget is spent, the builders are only asked about it.
    fn send_to_all(&mut self, id: ParcelId, wanted: BuilderSet, cx: &mut Context<'_>) {
        let shipment = &self.shipments[&id];
        let budget = &mut self.retries[usize::from(shipment.is_package)];
        // Half of the budget is kept for the parcels that builders are known to lack.
        let has_room =
            budget.left(cx.now) > super::RETRY_BYTES[usize::from(shipment.is_package)].1 / 2;
        let links = if has_room { self.neighbours.for_retry(&mut self.rng) } else { Links::new() };
        if send(&shipment.request(wanted), &links, budget, cx) {
            self.stats.retries += 1;
        } else {
            self.asking.insert(id);
        }
    }

    /// Sends the parcels that builders have said that they lack.
    fn resend(&mut self, cx: &mut Context<'_>) {
        if self.lacked.is_empty() || cx.now < self.next_resend_at {
            return;
        }
        self.next_resend_at = cx.now + REST;
        let mut unsent = Vec::new();
        for _ in 0..SENDS_PER_TURN {
            let Some(id) = self.lacked.pop(|id| self.shipments[&id].contents.cost_bytes()) else {
                break;
            };
            let shipment = self.shipments.get_mut(&id).expect("it is queued");
            let wanted =
                shipment.lacking & self.builders.audience(shipment.priority, cx.now).taking;
            let request = Request {
                is_urgent: shipment.is_package && shipment.is_new,
                ..shipment.request(wanted)
            };
            let budget = &mut self.retries[usize::from(shipment.is_package)];
            if wanted != 0 && budget.solvent_at() > cx.now {
                unsent.push(id);
                continue;
            }
            (shipment.lacking, shipment.resent) = (0, shipment.resent | wanted);
            if wanted != 0 {
                budget.spend(request_bytes(&request.body), cx.now);
                self.stats.retries += 1;
                self.send_by_one(request, cx);
                self.await_answers(id, wanted, None, cx.now);
            }
        }
        unsent.into_iter().for_each(|id| self.lacked.insert(id));
    }

    /// Asks after as many shipments as the budget allows.
    fn ask(&mut self, cx: &mut Context<'_>) {
        // Slow answers mean busy builders, so fewer are asked for.
        let price = if self.wait() > WAIT[0] { 4 } else { 1 };
        let mut lots = BTreeMap::<BuilderSet, Vec<_>>::new();
        while self.questions.solvent_at() <= cx.now
            && let Some(id) = self.asking.pop(|_| 1)
        {
            let shipment = self.shipments.get_mut(&id).expect("it is queued");
            // Even a builder whose floor is above it may hold it, since a floor rises past what is pooled.
            let wanted = self.builders.others & !self.courier.answered(id, cx.now);
            match Question::new(shipment.wire_id(), &shipment.contents.txs) {
                _ if wanted == 0 => {}
                Some(question) => {
                    self.questions.spend(price * question.names.len() as u64, cx.now);
                    lots.entry(wanted).or_default().push((id, question));
                }
                None => {
                    shipment.lacking |= wanted;
                    self.lacked.insert(id);
                }
            }
        }
        for (wanted, lot) in &lots {
            for lot in lot.chunks(MAX_ASKED / 2) {
                let questions = lot.iter().map(|(_, question)| question.clone()).collect();
                let carrier =
                    self.send_by_one(Request::patient(*wanted, Body::Questions(questions)), cx);
                lot.iter().for_each(|(id, _)| self.await_answers(*id, *wanted, carrier, cx.now));
            }
        }
    }

    /// Sends a request through the carrier of payments, which it returns. A builder needs none.
    fn send_by_one(&mut self, request: Request, cx: &mut Context<'_>) -> Option<LinkId> {
        if self.builders.own != 0 {
            self.for_builders.push(request);
            return None;
        }
        self.neighbours
            .for_payment(&mut self.rng, cx.now)
            .inspect(|link| cx.outbox.send(*link, request))
    }

    fn await_answers(
        &mut self,
        id: ParcelId,
        builders: BuilderSet,
        carrier: Option<LinkId>,
        now: Moment,
    ) {
        let shipment = self.shipments.get_mut(&id).expect("it is a shipment");
        if shipment.silent == 0 {
            shipment.attempt = None;
        }
        match shipment.attempt {
            Some(_) => shipment.silent |= builders & shipment.resent,
            None => {
                shipment.expect(builders, carrier, now);
                self.look_again_at(id, now + self.wait());
            }
        }
    }
}

/// Returns whether there was a link, and the budget had anything left.
fn send(request: &Request, links: &[LinkId], budget: &mut Budget, cx: &mut Context<'_>) -> bool {
    let may_send = !links.is_empty() && budget.solvent_at() <= cx.now;
    if may_send {
        budget.spend(links.len() as u64 * request_bytes(&request.body), cx.now);
        links.iter().for_each(|link| cx.outbox.send(*link, request.clone()));
    }
    may_send
}
