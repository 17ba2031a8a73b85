//! The receiving end: a builder takes parcels from anyone, and says what became of them.

use std::collections::BTreeMap;

use ferro_chain::{ChainView, Tx, Txid};
use ferro_pool::{Change, Pool, Reason, Refusal};
use ferro_wire::courier::{Answer, Checked, CourierMessage, ParcelId, Question};
use ferro_wire::{LinkId, Moment, NodeId};

use super::Context;
use super::watches::{MAX_TXIDS, Watches};
use ferro_relay::intake::{Arrival, Origin, Outcome, Verdict, receiving_ops};
use ferro_relay::{CloseReason, Outbox};
use ferro_relay::{childless, connected_parts};

/// Reading a request and writing its receipt, in the intake's operations.
const REQUEST_OPS: u64 = 600;
/// Looking for one transaction in the pool and the chain, or setting and ending a watch on one.
const TXID_OPS: u64 = 100;
/// Looking for one in the pool alone.
const NAME_OPS: u64 = 20;

/// A builder's end of every courier link. It hands offers to the intake, turns the verdicts into
/// receipts, and watches what it has answered.
#[derive(Debug)]
pub struct Endpoint {
    /// The offers that the intake has parts of, by token. Its queue bounds them.
    offers: BTreeMap<u64, OpenOffer>,
    tokens: u64,
    /// The newest main link of each sender, which also takes the answers to its rescues.
    main_links: BTreeMap<NodeId, LinkId>,
    watches: Watches,
    reorganizations: u64,
    stats: EndpointStats,
}

#[derive(Debug)]
struct OpenOffer {
    /// Where its answer goes.
    link: LinkId,
    id: ParcelId,
    childless: Vec<Txid>,
    parts_left: usize,
    has_added: bool,
    /// The answer for the first part that did not get in, and the transactions in its way.
    failure: Option<(Answer, Vec<Txid>)>,
}

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EndpointStats {
    /// Offers that brought the pool something new.
    pub accepted: u64,
    /// Offers of what it held already.
    pub duplicates: u64,
    /// Offers that it refused.
    pub refused: u64,
    /// Requests that were told to come back later.
    pub postponed: u64,
}

impl Endpoint {
    /// An endpoint that nobody has come to yet. `seed` must be secret.
    pub fn new(seed: u64) -> Self {
        let (offers, stats) = Default::default();
        let watches = Watches::new(seed);
        Self { offers, tokens: 0, main_links: BTreeMap::new(), watches, reorganizations: 0, stats }
    }

    /// Tells a sender that has dialled us where our count of lapses starts.
    pub fn handle_peer_up(&mut self, link: LinkId, sender: NodeId, outbox: &mut Outbox) {
        self.main_links.insert(sender, link);
        self.send_checked(link, 0, outbox);
    }

    /// Blocks have been undone. What was held in them has no watch.
    pub fn handle_reorganization(&mut self) {
        self.reorganizations += 1;
        self.watches.handle_reorganization();
    }

    /// Takes a message from a sender that dialled us.
    pub fn handle_message(&mut self, link: LinkId, message: CourierMessage, cx: &mut Context<'_>) {
        match message {
            CourierMessage::Offer(id, txs) if cx.is_ready => {
                self.submit(Origin::Courier(link), link, id, &txs, cx)
            }
            CourierMessage::Check(questions) => self.answer_check(link, &questions, cx),
            // A pool that is behind the chain would refuse good packages and hold spent ones.
            CourierMessage::Offer(id, txs) => self.postpone(link, id, receiving_ops(&txs), cx),
            _ => cx.outbox.close(link, CloseReason::Misbehaved("an answer from a sender")),
        }
    }

    /// Takes a message from a sender's link for rescues. Unless it has a main link too, it gets no answer.
    pub fn handle_rescue(
        &mut self,
        (link, sender): (LinkId, NodeId),
        message: CourierMessage,
        cx: &mut Context<'_>,
    ) {
        let (origin, main) = (Origin::Rescue(link), self.main_links.get(&sender));
        match message {
            CourierMessage::Offer(id, txs) if cx.is_ready && childless(&txs).len() <= MAX_TXIDS => {
                self.submit(origin, *main.unwrap_or(&link), id, &txs, cx);
            }
            // Its sender soon offers it on the main link.
            CourierMessage::Offer(_, txs) => {
                cx.intake.charge(origin, REQUEST_OPS + receiving_ops(&txs), cx.now, cx.outbox);
            }
            _ => cx.outbox.close(link, CloseReason::Misbehaved("no offer on a link for rescues")),
        }
    }

    /// Takes the verdict on one part of an offer, and sends the receipt if that was the last.
    pub fn handle_verdict(&mut self, verdict: Verdict, cx: &mut Context<'_>) {
        let Some((link, token)) = verdict.origin.link().zip(verdict.token) else { return };
        let offer = self.offers.get_mut(&token).expect("each part gets one verdict");
        match verdict.outcome {
            Outcome::Accepted(accepted) => {
                offer.has_added |= accepted.has_added();
                cx.outbox.credit(link, accepted.fee_gain_sat());
                // A rescue also pays for its own checks and repeats.
                if offer.link != link && accepted.has_added() {
                    cx.outbox.credit(offer.link, accepted.fee_gain_sat());
                    cx.intake.reward(Origin::Courier(offer.link));
                }
                if let Some((txid, refusal)) = heavier_twin(&verdict.txs, cx.pool) {
                    offer.failure.get_or_insert((Answer::refused(&refusal), vec![txid]));
                }
            }
            Outcome::Refused { refusal, .. } | Outcome::Invalid(refusal) => {
                let missing = refusal.missing.iter().map(|outpoint| outpoint.txid);
                let blockers = refusal.conflicts.iter().copied().chain(missing);
                let blockers = || blockers.take(MAX_TXIDS).collect();
                offer.failure.get_or_insert_with(|| (Answer::refused(&refusal), blockers()));
                // What is joined only by confirmed members need not wait for the rest.
                let parts = unconfirmed_parts(&verdict.txs, cx.view);
                if parts.len() > 1 && cx.intake.is_open(verdict.origin) {
                    offer.parts_left += parts.len();
                    submit_parts((verdict.origin, token), offer.id, parts, cx);
                }
            }
            Outcome::Dropped => {
                cx.intake.charge(verdict.origin, verdict.cost_ops, cx.now, cx.outbox);
                offer.failure.get_or_insert((Answer::Later, Vec::new()));
            }
        }
        offer.parts_left -= 1;
        if offer.parts_left == 0
            && let Some(offer) = self.offers.remove(&token)
            && cx.intake.is_open(verdict.origin)
            && cx.intake.is_open(Origin::Courier(offer.link))
        {
            self.answer_offer(offer, cx);
        }
    }

    /// A link is gone, whether or not it was ours.
    pub fn handle_peer_down(&mut self, link: LinkId, sender: NodeId) {
        if self.main_links.get(&sender) == Some(&link) {
            self.main_links.remove(&sender);
        }
        self.watches.remove_sender(link);
    }

    /// Notes whose last answer this change has put out of date.
    pub fn handle_pool_change(&mut self, change: &Change) {
        self.watches.handle_change(change);
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next wanted.
    pub fn poll_timeout(&self) -> Moment {
        if self.watches.has_work() { Moment::START } else { Moment::NEVER }
    }

    /// Sends some of the notices that are due.
    pub fn handle_timeout(&mut self, outbox: &mut Outbox) {
        for (link, id) in self.watches.fire_some() {
            outbox.send(link, CourierMessage::Notice(id));
        }
    }

    /// Totals since the start.
    pub fn stats(&self) -> EndpointStats {
        self.stats
    }

    /// Charges the sender for an answered request that added nothing to the pool, plus `ops`. Other
    /// senders can shrink its share, so it is warned when little is left: a pause would delay its
    /// next rescue.
    fn charge(link: LinkId, ops: u64, cx: &mut Context<'_>) {
        let origin = Origin::Courier(link);
        cx.intake.charge(origin, REQUEST_OPS + ops, cx.now, cx.outbox);
        if let Some(until) = cx.intake.paused_until(origin) {
            cx.outbox.send(link, CourierMessage::Paused(until - cx.now));
        } else if let Some(span) = cx.intake.time_to_repay(origin) {
            cx.outbox.send(link, CourierMessage::SlowDown(span));
        }
    }

    fn submit(
        &mut self,
        origin: Origin,
        link: LinkId,
        id: ParcelId,
        txs: &[Tx],
        cx: &mut Context<'_>,
    ) {
        let childless = childless(txs);
        if childless.len() > MAX_TXIDS {
            return self.refuse_oversized(link, id, receiving_ops(txs), cx);
        }
        self.tokens += 1;
        let (token, parts) = (self.tokens, connected_parts(txs));
        let offer = OpenOffer {
            link,
            id,
            childless,
            parts_left: parts.len(),
            has_added: false,
            failure: None,
        };
        self.offers.insert(token, offer);
        submit_parts((origin, token), id, parts, cx);
    }

    fn answer_offer(&mut self, offer: OpenOffer, cx: &mut Context<'_>) {
        let OpenOffer { link, id, childless, has_added, failure, .. } = offer;
        let watched = match failure {
            Some((answer @ Answer::Refused(_), blockers)) => {
                self.stats.refused += 1;
                cx.outbox.send(link, CourierMessage::Receipt(id, answer));
                self.watches.set(link, id, &blockers, false)
            }
            // A part that was accepted may have been displaced again before the last was judged.
            None if is_held(&childless, cx) => {
                self.stats.accepted += u64::from(has_added);
                self.stats.duplicates += u64::from(!has_added);
                self.answer_holding(link, id, childless, cx)
            }
            _ => return self.postpone(link, id, 0, cx),
        };
        if !has_added {
            Self::charge(link, TXID_OPS * watched as u64, cx);
        }
    }

    /// No package has more childless members than can be watched. Without this bound, each of thousands
    /// of links could have 512 txids kept for one request.
    fn refuse_oversized(&mut self, link: LinkId, id: ParcelId, ops: u64, cx: &mut Context<'_>) {
        self.stats.refused += 1;
        let detail = format!("over {MAX_TXIDS} of its transactions have no child");
        let refusal = Refusal::new(Reason::PackageTooManyTransactions, detail);
        cx.outbox.send(link, CourierMessage::Receipt(id, Answer::refused(&refusal)));
        Self::charge(link, ops, cx);
    }

    fn answer_check(&mut self, link: LinkId, questions: &[Question], cx: &mut Context<'_>) {
        let (mut held, mut ops) = (0, 0);
        for (bit, question) in questions.iter().enumerate() {
            ops += NAME_OPS * question.names.len() as u64;
            let has_confirmed = |start| self.watches.has_confirmed(start);
            let Some(txs) = question.find_in(cx.pool, has_confirmed) else { continue };
            held |= 1 << bit;
            if !self.watches.is_watching_held(link, question.id) {
                ops +=
                    TXID_OPS * self.watches.set(link, question.id, &childless(&txs), true) as u64;
            }
        }
        self.send_checked(link, held, cx.outbox);
        Self::charge(link, ops, cx);
    }

    fn send_checked(&self, link: LinkId, held: u16, outbox: &mut Outbox) {
        let lapses = self.reorganizations + self.watches.lapses(link);
        outbox.send(link, CourierMessage::Checked(Checked { held, lapses }));
    }

    /// A pool never drops a parent and keeps its child, so the childless are all that need watching.
    fn answer_holding(
        &mut self,
        link: LinkId,
        id: ParcelId,
        mut childless: Vec<Txid>,
        cx: &mut Context<'_>,
    ) -> usize {
        childless.retain(|txid| cx.pool.contains(txid));
        cx.outbox.send(link, CourierMessage::Receipt(id, Answer::Holding));
        self.watches.set(link, id, &childless, true)
    }

    fn postpone(&mut self, link: LinkId, id: ParcelId, ops: u64, cx: &mut Context<'_>) {
        self.stats.postponed += 1;
        cx.outbox.send(link, CourierMessage::Receipt(id, Answer::Later));
        Self::charge(link, ops, cx);
    }
}

fn is_held(txids: &[Txid], cx: &Context<'_>) -> bool {
    txids.iter().all(|txid| cx.pool.contains(txid) || cx.view.confirmed_height(txid).is_some())
}

fn submit_parts(
    (origin, token): (Origin, u64),
    id: ParcelId,
    parts: Vec<Vec<Tx>>,
    cx: &mut Context<'_>,
) {
    for part in parts {
        let target = part[0].txid();
        let arrival = Arrival { origin, token, txs: part.into(), target, priority: id.priority.0 };
        cx.intake.submit(arrival, cx.pool);
    }
}

/// The parts that a package falls into without its confirmed members. The chain is asked only about
/// one that has the shape for it, and that a pool could take.
fn unconfirmed_parts(txs: &[Tx], view: &dyn ChainView) -> Vec<Vec<Tx>> {
    if txs.len() > MAX_TXIDS || childless(txs).len() < 2 {
        return Vec::new();
    }
    let is_unconfirmed = |tx: &&Tx| view.confirmed_height(&tx.txid()).is_none();
    connected_parts(&txs.iter().filter(is_unconfirmed).cloned().collect::<Vec<_>>())
}

/// One of `txs` that the pool has at a lower feerate than its sender meant, and what a builder says of that.
pub fn heavier_twin(txs: &[Tx], pool: &Pool) -> Option<(Txid, Refusal)> {
    let pooled = |tx: &Tx| pool.tx(pool.key_of(&tx.txid())?);
    let tx = txs.iter().find(|tx| pooled(tx).is_some_and(|twin| twin.vsize() > tx.vsize()))?;
    let detail = format!("it has {} with a heavier witness", tx.txid());
    Some((tx.txid(), Refusal::new(Reason::InsufficientFee, detail)))
}
