//! The receiving end: a builder takes parcels from anyone, and says what became of them.

use std::collections::BTreeMap;

use ferro_chain::{ChainView, Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_pool::{Change, Options, Pool, Reason, Refusal, RemoveCause};

use super::lobby::{Lobby, Offer};
use super::parcel::{ask_cost_bytes, childless, connected_parts, offer_cost_bytes};
use super::watches::{Happening, Watches};
use super::{Answer, CourierMessage, ParcelId, Priority, Settings};
use crate::budget::Budget;
use crate::gossip::Context;
use crate::{CloseReason, LinkId, Moment, Outbox};

/// What a sender may spend on questions and refused offers. Past that it is not read for a while.
const WASTE_BYTES_PER_S: u64 = 256 << 10;
const WASTE_BYTES_BURST: u64 = 4 << 20;
/// An honest offer sometimes loses the race with gossip, so a duplicate costs only this fraction.
const DUPLICATE_DISCOUNT: u64 = 4;
/// The door's work is estimated in microseconds, since it has no clock to measure it by.
const WORK_US_BURST: u64 = 20_000;
const WORK_US_PER_TX: u64 = 10;
const WORK_US_PER_INPUT: u64 = 4;
const POOL_OPS_PER_US: u64 = 64;
/// How many waiting offers are judged before other inputs get a turn.
const OFFERS_PER_SLICE: usize = 32;

/// A builder's end of every courier link.
///
/// An offer is judged the moment it arrives, unless the door has used up its share of the builder's
/// time. Then offers wait in a lobby, and gossip and blocks go on undisturbed.
#[derive(Debug)]
pub struct Door {
    work: Budget,
    /// For each sender that has wasted anything. The cap on links bounds it.
    waste: BTreeMap<LinkId, Budget>,
    lobby: Lobby,
    watches: Watches,
    stats: DoorStats,
}

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DoorStats {
    /// Offers that brought the pool something new.
    pub accepted: u64,
    /// Offers of what it held already.
    pub duplicates: u64,
    /// Offers that it refused.
    pub refused: u64,
    /// Offers that had to wait.
    pub queued: u64,
    /// Requests that were told to come back later.
    pub postponed: u64,
    /// Times that a sender was not read for a while.
    pub pauses: u64,
}

impl Door {
    /// A door that nobody has come to yet. `seed` must be secret.
    pub fn new(settings: &Settings, seed: u64, now: Moment) -> Self {
        Self {
            work: Budget::new(settings.door_ms_per_s.max(1) * 1000, WORK_US_BURST, now),
            waste: BTreeMap::new(),
            lobby: Lobby::default(),
            watches: Watches::new(seed),
            stats: DoorStats::default(),
        }
    }

    /// Takes a message from a sender that dialled us.
    pub fn handle_message(&mut self, link: LinkId, message: CourierMessage, cx: &mut Context<'_>) {
        let is_crowded = !self.lobby.is_empty() || cx.clock.now < self.work.solvent_at();
        match message {
            // A pool that is behind the chain would refuse good packages and hold spent ones.
            CourierMessage::Offer(id, txs) if !cx.is_ready => {
                self.postpone(link, id, offer_cost_bytes(&txs), cx);
            }
            CourierMessage::Offer(id, txs) if is_crowded => self.queue(Offer { link, id, txs }, cx),
            CourierMessage::Offer(id, txs) => self.judge(&Offer { link, id, txs }, cx),
            CourierMessage::Ask(id, txids) if is_crowded || !cx.is_ready => {
                self.postpone(link, id, ask_cost_bytes(&txids), cx);
            }
            CourierMessage::Ask(id, txids) => self.answer_ask(link, id, txids, cx),
            // The `Reporter` answers it.
            CourierMessage::WantPrices => {}
            CourierMessage::Receipt(..) | CourierMessage::Notice(_) | CourierMessage::Prices(_) => {
                cx.outbox.close(link, CloseReason::Misbehaved("a receipt from a sender"));
            }
        }
    }

    /// A link is gone, whether or not it was ours.
    pub fn handle_peer_down(&mut self, link: LinkId) {
        self.waste.remove(&link);
        self.lobby.remove_sender(link);
        self.watches.remove_sender(link);
    }

    /// Tells the senders whose last answer this change has put out of date.
    pub fn handle_pool_change(&mut self, change: &Change, outbox: &mut Outbox) {
        let (tx, happening) = match change {
            Change::Added { tx, .. } => (tx, Happening::Added),
            Change::Removed { cause: RemoveCause::WitnessSwapped, .. } => return,
            Change::Removed { tx, cause: RemoveCause::Confirmed, .. } => (tx, Happening::Confirmed),
            Change::Removed { tx, .. } => (tx, Happening::Dropped),
        };
        for (link, id) in self.watches.fire(&tx.txid(), happening) {
            outbox.send(link, CourierMessage::Notice(id));
        }
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next wanted.
    pub fn poll_timeout(&self) -> Moment {
        if self.lobby.is_empty() { Moment::NEVER } else { self.work.solvent_at() }
    }

    /// Judges some of the offers that wait.
    pub fn handle_timeout(&mut self, cx: &mut Context<'_>) {
        for _ in 0..OFFERS_PER_SLICE {
            if cx.clock.now < self.work.solvent_at() {
                break;
            }
            let Some(offer) = self.lobby.pop() else { break };
            self.judge(&offer, cx);
        }
    }

    /// Totals since the start.
    pub fn stats(&self) -> DoorStats {
        self.stats
    }

    fn queue(&mut self, offer: Offer, cx: &mut Context<'_>) {
        self.stats.queued += 1;
        let feerate = feerate(&offer.txs, cx.pool, cx.view);
        for Offer { link, id, txs } in self.lobby.push(offer, feerate) {
            self.postpone(link, id, offer_cost_bytes(&txs), cx);
        }
    }

    fn judge(&mut self, &Offer { link, id, ref txs }: &Offer, cx: &mut Context<'_>) {
        let ops_before = cx.pool.spent_ops();
        let verdict = submit(txs, cx);
        let inputs: usize = txs.iter().map(Tx::input_count).sum();
        let work_us = WORK_US_PER_TX * txs.len() as u64
            + WORK_US_PER_INPUT * inputs as u64
            + (cx.pool.spent_ops() - ops_before) / POOL_OPS_PER_US;
        self.work.spend(work_us, cx.clock.now);
        let refusal = match verdict {
            Ok(true) => {
                self.stats.accepted += 1;
                return self.answer_holding(link, id, childless(txs), cx);
            }
            Ok(false) => {
                self.stats.duplicates += 1;
                self.charge(link, offer_cost_bytes(txs) / DUPLICATE_DISCOUNT, cx);
                return self.answer_holding(link, id, childless(txs), cx);
            }
            Err(refusal) => refusal,
        };
        self.stats.refused += 1;
        // It is the one fault that can win a place in the lobby with coins that are not the sender's.
        // Others may be in an ancestor that an honest sender took from a disconnected block.
        if refusal.reason == Reason::ScriptFailed {
            self.lobby.remove_sender(link);
            return cx.outbox.close(link, CloseReason::Misbehaved("a forged parcel"));
        }
        let missing = refusal.missing.iter().map(|outpoint| outpoint.txid);
        let obstacles: Vec<Txid> = refusal.conflicts.iter().copied().chain(missing).collect();
        self.watches.set(link, id, &obstacles, false);
        cx.outbox.send(link, CourierMessage::Receipt(id, Answer::refused(&refusal)));
        // Work is charged too, or a small package with a hard quote would be cheap to repeat.
        self.charge(link, offer_cost_bytes(txs) + work_us, cx);
    }

    fn answer_ask(&mut self, link: LinkId, id: ParcelId, txids: Vec<Txid>, cx: &mut Context<'_>) {
        self.work.spend(WORK_US_PER_INPUT * txids.len() as u64, cx.clock.now);
        self.charge(link, ask_cost_bytes(&txids), cx);
        let is_held = |txid| cx.pool.contains(txid) || cx.view.confirmed_height(txid).is_some();
        if txids.iter().all(is_held) {
            self.answer_holding(link, id, txids, cx);
        } else {
            cx.outbox.send(link, CourierMessage::Receipt(id, Answer::Lacking));
        }
    }

    /// A pool never drops a parent and keeps its child, so the childless are all that need watching.
    fn answer_holding(
        &mut self,
        link: LinkId,
        id: ParcelId,
        mut childless: Vec<Txid>,
        cx: &mut Context<'_>,
    ) {
        childless.retain(|txid| cx.pool.contains(txid));
        self.watches.set(link, id, &childless, true);
        cx.outbox.send(link, CourierMessage::Receipt(id, Answer::Holding));
    }

    fn postpone(&mut self, link: LinkId, id: ParcelId, cost_bytes: u64, cx: &mut Context<'_>) {
        self.stats.postponed += 1;
        cx.outbox.send(link, CourierMessage::Receipt(id, Answer::Later));
        self.charge(link, cost_bytes, cx);
    }

    fn charge(&mut self, link: LinkId, bytes: u64, cx: &mut Context<'_>) {
        let now = cx.clock.now;
        let full = || Budget::new(WASTE_BYTES_PER_S, WASTE_BYTES_BURST, now);
        let waste = self.waste.entry(link).or_insert_with(full);
        waste.spend(bytes, now);
        if waste.solvent_at() > now {
            self.stats.pauses += 1;
            cx.outbox.pause(link, waste.solvent_at());
        }
    }
}

/// Submits each part of a parcel. Returns whether the pool gained anything, or the first refusal.
fn submit(txs: &[Tx], cx: &mut Context<'_>) -> Result<bool, Refusal> {
    let options = Options { unix_s: cx.clock.unix_s().into(), quote: true, ..Options::default() };
    let mut verdict = Ok(false);
    for part in connected_parts(txs) {
        let accepted = cx.pool.submit(&part, cx.view, options);
        verdict = verdict.and_then(|has_added| Ok(accepted?.has_added() || has_added));
    }
    verdict
}

/// What the transactions that are new to the pool really pay, from the coins that they spend.
fn feerate(txs: &[Tx], pool: &Pool, chain: &dyn ChainView) -> Priority {
    let fees_sat = pool.fees_sat(txs, chain).unwrap_or_default();
    let new = txs.iter().zip(fees_sat).filter(|(tx, _)| !pool.contains(&tx.txid()));
    new.map(|(tx, fee_sat)| FeeRate::new(fee_sat.cast_signed(), tx.vsize())).sum::<FeeRate>().into()
}
