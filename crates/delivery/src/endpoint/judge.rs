//! Turns offers and questions into answers, by whatever way they came, and watches what each answer depends on.

use std::collections::BTreeMap;

use ferro_chain::table::ShardedMap;
use ferro_chain::{ChainView, Tx, Txid};
use ferro_pool::{Advice, Bump, Pool, Reason, Refusal};
use ferro_relay::intake::{Arrival, Origin, Outcome, Verdict};
use ferro_relay::{childless, connected_parts};
use ferro_wire::carry::{Key, Request};
use ferro_wire::courier::{Answer, Question, start_of};
use ferro_wire::gossip::bytes_of;

use super::watches::{Watch, Watches};
use crate::contents::{LARGE_BYTES, parcel_cost_bytes};
use crate::{Context, Pieces};

/// The most childless members of an offer, and the most transactions in its way that are watched. No package has
/// more, and a pin of 64 fits. Without this bound, each of thousands of links could have 512 kept for one request.
pub(crate) const MAX_TXIDS: usize = 64;
/// Looking for one transaction in the pool and the chain, or setting and ending a watch on one, in the intake's operations.
const TXID_OPS: u64 = 100;
/// Looking for one in the pool alone, with a watch that mostly is there already.
pub(super) const NAME_OPS: u64 = 40;
/// The members of a parcel that is not held, whose coming brings a hint.
const AWAITED: usize = 2;

pub(super) struct Judge {
    pub watches: Watches,
    /// The offers that the intake has parts of, by token. Its queue bounds them.
    offers: BTreeMap<u64, Offer>,
    tokens: u64,
    /// The token of the last of those that each carried parcel has.
    carried: ShardedMap<Key, u64>,
}

/// An offer, and what has become of it so far.
pub(super) struct Offer {
    pub origin: Origin,
    pub watch: Watch,
    /// Present if a carrier has brought it.
    pub request: Option<Box<Request>>,
    /// Whether a courier has brought it in a batch.
    pub is_batched: bool,
    /// Its transactions, if it is of a herd and goes on to the other builders.
    pub to_pass_on: Option<Vec<Tx>>,
    /// That of the first part that did not get in.
    pub answer: Answer,
    /// Present if it has added to the pool, or [paid](Verdict::paid_sat) without.
    pub paid_sat: Option<u64>,
    /// What watching it has cost.
    pub ops: u64,
    /// The size of its transactions.
    pub bytes: u64,
    priority: u32,
    is_large: bool,
    childless: Vec<Txid>,
    blockers: Vec<Txid>,
    /// What its last childless transaction lacks, by the latest verdict that has that one.
    bump_sat: Option<u64>,
    /// Whether that transaction was pooled when the offer came.
    was_last_held: bool,
    parts_left: usize,
    /// Those of the refused parts. They are tried one at a time, once every part has had its verdict.
    pieces: Vec<Pieces>,
    /// The first transaction of the piece that the intake has.
    piece: Option<Tx>,
}

impl Judge {
    pub fn new(seed: u64) -> Self {
        Self {
            watches: Watches::new(seed),
            offers: BTreeMap::new(),
            tokens: 0,
            carried: ShardedMap::new(seed),
        }
    }

    /// Hands each connected part to the intake. Returns false if there are too many childless transactions.
    pub fn submit(&mut self, mut offer: Offer, txs: &[Tx], cx: &mut Context<'_>) -> bool {
        offer.childless = childless(txs);
        if offer.childless.len() > MAX_TXIDS {
            return false;
        }
        offer.bytes = bytes_of(txs);
        offer.was_last_held = offer.is_last_held(cx.pool);
        offer.is_large = parcel_cost_bytes(txs.iter()) > LARGE_BYTES;
        self.tokens += 1;
        if let Watch::Carried { key, .. } = offer.watch {
            self.carried.insert(key, self.tokens);
        }
        offer.submit_parts(self.tokens, connected_parts(txs), cx);
        self.offers.insert(self.tokens, offer);
        true
    }

    /// Takes the verdict on one part of an offer, and returns the offer if that was the last.
    pub fn handle_verdict(&mut self, verdict: Verdict, cx: &mut Context<'_>) -> Option<Offer> {
        let token = verdict.token?;
        let offer = self.offers.get_mut(&token).expect("each part gets one verdict");
        offer.note(token, verdict, cx);
        offer.submit_piece(token, cx);
        if offer.parts_left > 0 {
            return None;
        } else if let Watch::Carried { key, .. } = offer.watch
            && self.carried.get(&key) == Some(&token)
        {
            self.carried.remove(&key);
        }
        let mut offer =
            self.offers.remove(&token).filter(|offer| cx.intake.is_open(offer.origin))?;
        let is_last_held = offer.is_last_held(cx.pool);
        match offer.answer {
            // A part that was accepted may have been displaced again before the last was judged.
            Answer::Holding if !self.holds(offer.watch, &offer.childless, cx) => {
                offer.answer = Answer::Later;
            }
            Answer::Holding | Answer::Later => {}
            Answer::Refused(ref mut refusal) => {
                if let Some(bump) = refusal.advice.bump.as_mut().filter(|bump| bump.sat > 0) {
                    bump.is_held = is_last_held;
                    // The rung has got in meanwhile, by itself or by another copy, so a higher one must now replace it
                    // too. The next offer gets that price.
                    if is_last_held && !offer.was_last_held {
                        *bump = Bump::of(0);
                    }
                }
                let is_awaited = offer.is_large && ends_with_a_hint(refusal.reason);
                let add = if is_awaited { Watches::promise_hint } else { Watches::watch_for_hint };
                for txid in offer.childless.iter().rev().take(AWAITED).chain(&offer.blockers) {
                    add(&mut self.watches, offer.watch, start_of(txid));
                }
            }
        }
        offer.ops = TXID_OPS * offer.childless.len().max(offer.blockers.len()) as u64;
        Some(offer)
    }

    /// Whether a carried parcel waits for its verdict.
    pub fn is_judging(&self, key: Key) -> bool {
        self.carried.contains_key(&key)
    }

    /// Whether the pool or the chain has these. A pool never drops a parent and keeps its child, so the
    /// `childless` are all that need watching.
    pub fn holds(&mut self, watch: Watch, childless: &[Txid], cx: &Context<'_>) -> bool {
        childless.iter().all(|txid| {
            let is_pooled = cx.pool.contains(txid);
            if is_pooled {
                self.watches.watch_held(watch, start_of(txid));
            }
            is_pooled || cx.view.confirmed_height(txid).is_some()
        })
    }

    /// Whether the parcel of a question is held.
    pub fn answer(&mut self, watch: Watch, question: &Question, pool: &Pool) -> bool {
        let Some(txs) = question.find_in(pool, |start| self.watches.has_confirmed(start)) else {
            for name in
                question.names.iter().filter(|name| name.find_in(pool).is_none()).take(AWAITED)
            {
                self.watches.watch_for_hint(watch, name.start);
            }
            return false;
        };
        childless(&txs).iter().for_each(|txid| self.watches.watch_held(watch, start_of(txid)));
        true
    }
}

impl Offer {
    /// The `priority` orders it among those of its origin.
    pub fn new(origin: Origin, watch: Watch, priority: u32, request: Option<Box<Request>>) -> Self {
        let (paid_sat, ops, childless, blockers, parts_left) = Default::default();
        let answer = Answer::Holding;
        Self {
            origin,
            watch,
            request,
            is_batched: false,
            to_pass_on: None,
            answer,
            paid_sat,
            ops,
            bytes: 0,
            priority,
            is_large: false,
            childless,
            blockers,
            bump_sat: None,
            was_last_held: false,
            parts_left,
            pieces: Vec::new(),
            piece: None,
        }
    }

    fn submit_parts(&mut self, token: u64, parts: Vec<Vec<Tx>>, cx: &mut Context<'_>) {
        let Self { origin, priority, .. } = *self;
        self.parts_left += parts.len();
        for part in parts {
            let target = part[0].txid();
            cx.intake
                .submit(Arrival { origin, token, txs: part.into(), target, priority }, cx.pool);
        }
    }

    fn submit_piece(&mut self, token: u64, cx: &mut Context<'_>) {
        while self.parts_left == 0
            && cx.intake.is_open(self.origin)
            && let Some(pieces) = self.pieces.last_mut()
        {
            if let Some(piece) = pieces.next_for(cx.pool) {
                self.piece = Some(piece[0].clone());
                self.submit_parts(token, vec![piece], cx);
            } else {
                self.pieces.pop();
            }
        }
    }

    fn note(&mut self, token: u64, verdict: Verdict, cx: &mut Context<'_>) {
        self.parts_left -= 1;
        let has_added = matches!(&verdict.outcome, Outcome::Accepted(it) if it.has_added());
        if let Some(link) = self.origin.link().filter(|_| has_added || verdict.paid_sat > 0) {
            *self.paid_sat.get_or_insert(0) += verdict.paid_sat;
            cx.outbox.credit(link, verdict.paid_sat);
        }
        match verdict.outcome {
            Outcome::Accepted(_) => {
                self.unname_replaced(cx.pool);
                if let Some((txid, refusal)) = heavier_twin(&verdict.txs, cx.pool) {
                    self.fail(Answer::refused(&refusal), [txid]);
                }
            }
            Outcome::Refused { mut refusal, .. } | Outcome::Invalid(mut refusal) => {
                if let Some((tx, pieces)) = self.piece.as_ref().zip(self.pieces.last_mut()) {
                    pieces.note_refusal(tx, &refusal);
                    return self.advise_alone(&verdict.txs, refusal);
                }
                self.advise(&verdict.txs, &mut refusal);
                // What is joined only by confirmed members need not wait for the rest, and gets its own answer.
                let parts = unconfirmed_parts(&verdict.txs, cx.view);
                if parts.len() > 1 && cx.intake.is_open(self.origin) {
                    return self.submit_parts(token, parts, cx);
                }
                let missing = refusal.missing.iter().map(|outpoint| outpoint.txid);
                let blockers = refusal.conflicts.iter().copied().chain(missing).take(MAX_TXIDS);
                // A member that gets in by another way need no longer be paid for.
                let members = verdict.txs.iter().map(Tx::txid).take(if self.is_large {
                    MAX_TXIDS
                } else {
                    0
                });
                self.fail(Answer::refused(&refusal), blockers.chain(members));
                self.pieces.extend(Pieces::of(&verdict.txs, &refusal, cx.pool));
            }
            Outcome::Dropped => {
                self.pieces.clear();
                cx.intake.charge(self.origin, verdict.cost_ops, cx.now, cx.outbox);
                self.fail(Answer::Later, []);
            }
        }
    }

    /// A ladder can raise only its rung, so the price of another part must not pass for the rung's, or hide it.
    fn advise(&mut self, part: &[Tx], refusal: &mut Refusal) {
        if self.has_last_child(part) {
            self.bump_sat = refusal.bump_sat();
            if self.bump_sat.is_some() && matches!(self.answer, Answer::Refused(_)) {
                // This refusal is about to take the place of that one.
                self.answer = Answer::Holding;
            }
        } else {
            refusal.advice.bump = Some(Bump::of(self.bump_sat.unwrap_or(0)));
        }
    }

    /// Nor must the price or the lock of a member that the rung does without. So its refusal with only its ancestors
    /// becomes the answer, if that asks for less.
    fn advise_alone(&mut self, piece: &[Tx], mut refusal: Refusal) {
        let is_less = |sat: &u64| self.bump_sat.is_none_or(|whole_sat| *sat < whole_sat);
        if self.childless.len() > 1
            && self.has_last_child(piece)
            && matches!(self.answer, Answer::Refused(_))
            && let Some(sat) = refusal.bump_sat().filter(is_less)
        {
            (refusal.shortfall_sat, refusal.advice.bump) = (None, Some(Bump::of(sat)));
            (self.bump_sat, self.answer) = (Some(sat), Answer::refused(&refusal));
            self.blockers.splice(..0, refusal.conflicts.into_iter().take(MAX_TXIDS));
            self.blockers.truncate(2 * MAX_TXIDS);
        }
    }

    fn is_last_held(&self, pool: &Pool) -> bool {
        self.childless.last().is_some_and(|txid| pool.contains(txid))
    }

    /// A piece may have replaced every conflict by itself. A ladder must not then climb for those.
    fn unname_replaced(&mut self, pool: &Pool) {
        if let Answer::Refused(refusal) = &mut self.answer
            && matches!(refusal.reason, Reason::MempoolMinFee | Reason::MinRelayFee)
            && !refusal.conflicts.iter().any(|txid| pool.contains(txid))
        {
            refusal.conflicts.clear();
            refusal.advice = Advice { bump: refusal.advice.bump, ..Advice::default() };
        }
    }

    fn has_last_child(&self, part: &[Tx]) -> bool {
        part.iter().any(|tx| self.childless.last() == Some(&tx.txid()))
    }

    fn fail(&mut self, answer: Answer, blockers: impl IntoIterator<Item = Txid>) {
        if self.answer == Answer::Holding {
            (self.answer, self.blockers) = (answer, Vec::from_iter(blockers));
        }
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

/// Whether only a change among the parcel's members and conflicts can end such a refusal. A builder watches no others.
pub(crate) fn ends_with_a_hint(reason: Reason) -> bool {
    reason == Reason::InsufficientFee
}
