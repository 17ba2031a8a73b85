//! Builders give each other payments in batches, and answer each batch with one word.
//!
//! The builder that a payment has entered by then signs for itself, and [sums up](Finding::Summary) the others. They keep
//! nothing for its source, and sign nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_relay::intake::{Arrival, Cargo, Origin, Outcome, Verdict, receiving_ops};
use ferro_relay::{Outbox, childless, connected_parts};
use ferro_wire::carry::{Body, CarryMessage, Finding, Key, Request};
use ferro_wire::courier::{BuilderSet, MAX_BATCH_TXS, Offers, ParcelId, Priority};
use ferro_wire::{LinkId, Moment};
use smallvec::SmallVec;

use super::herds::next_batch;
use super::judge::{Judge, heavier_twin};
use super::signer::{Address, Signer};
use super::watches::Watch;
use crate::Context;
use crate::builders::is_most;
use crate::carrier::{is_pooled, priority_of};
use crate::contents::{LARGE_BYTES, parcel_cost_bytes};

/// When sources are told what is new of a batch that not all have answered. After the last it is forgotten.
const TOLD_AFTER: [Duration; 3] =
    [Duration::from_millis(400), Duration::from_secs(1), Duration::from_secs(3)];
/// Marks the intake's tokens that are ours. The rest is a batch's number, and then a payment's place in it.
const OURS: u64 = 1 << 62;
const PLACES: u64 = MAX_BATCH_TXS as u64;

/// The payments that have entered here. The budget for passing on bounds them.
pub(crate) struct Entered {
    waiting: Vec<Payment>,
    /// The ways to the builders that those are for.
    links: BTreeMap<BuilderSet, LinkId>,
    sent: BTreeMap<u64, Sent>,
    last_number: u64,
    due_at: Moment,
}

struct Payment {
    offer: (ParcelId, Arc<[Tx]>),
    asker: u64,
    key: Key,
    address: Address,
    taken_by: BuilderSet,
    /// What its source was last told of that.
    told: Option<BuilderSet>,
}

struct Sent {
    payments: Vec<Payment>,
    unanswered: BuilderSet,
    at: Moment,
    due_at: Moment,
}

/// The fellows' batches that the intake has parts of. Its queue bounds them.
#[derive(Default)]
pub(crate) struct Taking {
    batches: BTreeMap<u64, Batch>,
    last_number: u64,
}

/// A fellow's batch, and what has become of it so far.
pub(crate) struct Batch {
    pub from: (BuilderSet, LinkId),
    number: u64,
    taken: u64,
    parts_left: usize,
}

impl Entered {
    /// No earlier run of this builder has used the numbers after `last_number`.
    pub(super) fn new(last_number: u64) -> Self {
        let (waiting, links, sent) = Default::default();
        Self { waiting, links, sent, last_number, due_at: Moment::NEVER }
    }

    /// Keeps the parcel of a request for the next batch to these builders, unless it is too large for one.
    pub(super) fn gather(
        &mut self,
        request: &Request,
        (key, address): (Key, Address),
        links: &[(BuilderSet, LinkId)],
    ) -> bool {
        let Body::Parcel(_, txs) = &request.body else { return false };
        let fits = txs.len() <= MAX_BATCH_TXS && parcel_cost_bytes(txs.iter()) <= LARGE_BYTES;
        if fits {
            let id = ParcelId { priority: Priority(priority_of(request)), serial: 0 };
            let (offer, asker) = ((id, txs.clone()), request.asker);
            self.waiting.push(Payment { offer, asker, key, address, taken_by: 0, told: None });
            self.links.extend(links.iter().copied());
        }
        fits
    }

    pub(super) fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Sends all that waits, and returns by how many links.
    pub(super) fn send(&mut self, outbox: &mut Outbox, now: Moment) -> usize {
        let (links, due_at) = (std::mem::take(&mut self.links), now + TOLD_AFTER[0]);
        let mut waiting = self.waiting.drain(..).peekable();
        while waiting.peek().is_some() {
            let payments = next_batch(&mut waiting, |payment| &payment.offer.1);
            let offers = Offers::from_iter(payments.iter().map(|payment| payment.offer.clone()));
            self.last_number += 1;
            for link in links.values() {
                outbox.send(*link, CarryMessage::Payments(self.last_number, offers.clone()));
            }
            let unanswered = links.keys().sum();
            self.sent.insert(self.last_number, Sent { payments, unanswered, at: now, due_at });
            self.due_at = self.due_at.min(due_at);
        }
        links.len()
    }

    /// Takes a builder's answer to a batch.
    pub fn handle_taken(&mut self, builder: BuilderSet, number: u64, taken: u64, now: Moment) {
        let Some(sent) = self.sent.get_mut(&number).filter(|it| it.unanswered & builder != 0)
        else {
            return;
        };
        for (place, payment) in sent.payments.iter_mut().enumerate() {
            payment.taken_by |= if taken >> place & 1 == 1 { builder } else { 0 };
        }
        sent.unanswered &= !builder;
        if sent.unanswered == 0 {
            (sent.due_at, self.due_at) = (now, now);
        }
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        self.due_at
    }

    /// Has what is due signed. A summary names most of `all` builders, or its source would not read it.
    pub(super) fn tell(
        &mut self,
        all: BuilderSet,
        signer: &mut Signer,
        judge: &mut Judge,
        cx: &Context<'_>,
    ) {
        if cx.now < self.due_at {
            return;
        }
        self.sent.retain(|_, sent| {
            if cx.now < sent.due_at {
                return true;
            }
            sent.payments.iter_mut().for_each(|payment| payment.tell(all, signer, judge, cx));
            let next = TOLD_AFTER.into_iter().map(|span| sent.at + span).find(|at| cx.now < *at);
            sent.due_at = next.unwrap_or(Moment::NEVER);
            next.is_some() && sent.unanswered != 0
        });
        self.due_at = self.sent.values().map(|sent| sent.due_at).fold(Moment::NEVER, Moment::min);
    }
}

impl Payment {
    fn tell(&mut self, all: BuilderSet, signer: &mut Signer, judge: &mut Judge, cx: &Context<'_>) {
        let named = if is_most(self.taken_by, all) { self.taken_by } else { 0 };
        let Self { asker, key, .. } = *self;
        let watch = Watch::Carried { asker, key, is_urgent: false };
        // If it has been lost meanwhile, its source has had a notice.
        if self.told.replace(named) != Some(named)
            && judge.holds(watch, &childless(&self.offer.1), cx)
        {
            let summary = (named != 0).then_some((key, Finding::Summary(named)));
            let findings = summary.into_iter().chain([(key, Finding::Holding)]);
            signer.add((asker, Some(self.address.clone())), findings, false);
        }
    }
}

impl Taking {
    /// Takes a fellow's batch, and returns it if it can be answered at once.
    pub fn handle_batch(
        &mut self,
        from: (BuilderSet, LinkId),
        (number, offers): (u64, Offers),
        cx: &mut Context<'_>,
    ) -> Option<Batch> {
        let origin = Origin::Carried(from.1, Cargo::Payment);
        let mut batch = Batch { from, number, taken: 0, parts_left: 0 };
        self.last_number += 1;
        for (place, (id, txs)) in (0..).zip(offers) {
            batch.taken |= 1 << place;
            if is_pooled(&txs, cx.pool) {
                cx.intake.charge(origin, receiving_ops(&txs), cx.now, cx.outbox);
                continue;
            }
            let (token, priority) = (OURS + self.last_number * PLACES + place, id.priority.0);
            let mut submit = |txs: SmallVec<[Tx; 2]>| {
                batch.parts_left += 1;
                let target = txs[0].txid();
                cx.intake.submit(Arrival { origin, token, txs, target, priority }, cx.pool);
            };
            match txs.len() {
                1 => submit(txs.iter().cloned().collect()),
                _ => connected_parts(&txs).into_iter().for_each(|part| submit(part.into())),
            }
        }
        if batch.parts_left == 0 {
            return Some(batch);
        }
        self.batches.insert(self.last_number, batch);
        None
    }

    /// Whether a verdict is on a part of one of those.
    pub(super) fn owns(verdict: &Verdict) -> bool {
        verdict.token.is_some_and(|token| token / OURS == 1)
    }

    /// Takes such a verdict, and returns the batch if that was its last.
    pub(super) fn handle_verdict(&mut self, verdict: &Verdict, cx: &Context<'_>) -> Option<Batch> {
        let token = verdict.token? - OURS;
        let batch = self.batches.get_mut(&(token / PLACES)).expect("each part gets one verdict");
        let is_taken = matches!(&verdict.outcome, Outcome::Accepted(accepted)
            if accepted.has_added() && verdict.txs.len() == 1 || heavier_twin(&verdict.txs, cx.pool).is_none());
        batch.taken &= !(u64::from(!is_taken) << (token % PLACES));
        batch.parts_left -= 1;
        if batch.parts_left > 0 { None } else { self.batches.remove(&(token / PLACES)) }
    }
}

impl Batch {
    pub fn answer(&self) -> CarryMessage {
        CarryMessage::Taken(self.number, self.taken)
    }
}
