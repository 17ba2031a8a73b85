//! Spreads packages from pool to pool.
//!
//! The life of a package at one node:
//!
//! 1. A neighbour offers it, in eight bytes. `fetching` asks one neighbour for it, and keeps the
//!    others in reserve in case that one stalls (`asks`).
//! 2. The neighbour sends it with the ancestors that we are not known to have (`serving`), so a
//!    parent that cannot pay for itself never travels alone.
//! 3. `judging` hands it to the pool, once a job has been `checking` any costly signatures. If
//!    it may become acceptable, it waits in its sender's own quota (`parking`) while we ask for
//!    what it lacks.
//! 4. Once pooled it joins one backlog, which `offering` announces at the next tick, best
//!    first. A version that is replaced before the tick is never mentioned.
//!
//! A wallet's own package does not wait for any of this: `express` pushes it to the builders.
//!
//! What only a rival branch has confirmed is in nobody's pool, and is taken from its blocks (`ties`).
//! What lost to a conflict is asked for again when that has gone (`vacancies`).
//!
//! Whatever is missed on the way, a `sweep` finds later. Every byte and microsecond that brings
//! nothing is charged to the neighbour that caused it, and one in debt is not read until it has
//! paid.

mod asks;
mod checking;
mod express;
mod fetching;
mod id;
mod inventory;
mod judging;
mod message;
mod neighbour;
mod offering;
mod parking;
mod recent;
mod serving;
mod stats;
mod sweep;
#[cfg(test)]
mod tests;
mod ties;
mod undefended;
mod vacancies;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ferro_chain::ChainView;
use ferro_chain::hashing::KeyedHasher;
use ferro_pool::{Pool, TxKey};
use indexmap::IndexMap;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use serde::{Deserialize, Serialize};

use self::asks::Grace;
use self::checking::Checking;
pub use self::checking::{SignatureJob, SignatureOutcome};
use self::express::Route;
use self::fetching::{Flight, Source};
pub use self::id::{Magnitude, Salt, ShortId};
use self::inventory::Inventory;
pub use self::message::{GossipMessage, MAX_ITEMS, Offer, Package, PageEnd, PageStart, Scope};
pub use self::neighbour::MAX_NEIGHBOURS;
use self::neighbour::{Neighbour, Neighbours, Slot, SlotSet};
use self::offering::Unannounced;
use self::parking::Parking;
pub use self::stats::{GossipStats, PeerStats};
use self::ties::Ties;
pub use self::ties::{TieJob, TieOutcome};
use crate::budget::Budget;
use crate::{Clock, CloseReason, LinkId, Moment, Outbox, Peer};

/// What any message is charged, so that a flood of empty ones is paid for too.
const MESSAGE_COST_BYTES: u64 = 64;
/// With nothing in hand, gossip wakes once in this many ticks, for sweeps and expiry.
const IDLE_TICKS: u32 = 10;

/// Gossip's settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The time between announcements. Shorter is quicker, and costs more wake-ups.
    pub tick_ms: u64,
    /// Whether local packages that the courier cannot carry are pushed toward the builders.
    pub express: bool,
    /// Whether a request moves on from a peer that does not answer. Off only to show the attack.
    pub move_on: bool,
    /// Whether each peer has its own limit on unanswered requests. Off, all share one, and offers
    /// are ignored while it is reached: only to show the attacks.
    pub limit_each_peer: bool,
    /// Whether a refusal is held only against the exact bytes. Off, it is held against the txids:
    /// only to show the attack.
    pub refuse_by_witness: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            tick_ms: 100,
            express: true,
            move_on: true,
            limit_each_peer: true,
            refuse_by_witness: true,
        }
    }
}

/// The rest of the node, as gossip sees it for the length of one call.
pub struct Context<'a> {
    /// The time.
    pub clock: Clock,
    /// The pool, which gossip reads and submits to.
    pub pool: &'a mut Pool,
    /// The chain under the pool.
    pub view: &'a dyn ChainView,
    /// Whether the node has caught up with the chain. Until then it fetches nothing.
    pub is_ready: bool,
    /// Where messages go.
    pub outbox: &'a mut Outbox,
}

/// One node's gossip.
pub struct Gossip {
    settings: Settings,
    is_builder: bool,
    rng: ChaCha12Rng,
    neighbours: Neighbours,
    /// New guests that may start with full allowances.
    welcomes: Budget,
    inventory: Inventory,
    /// What the pool has accepted since the last tick, and what waits for a floor to fall.
    backlog: Vec<Unannounced>,
    tip_changed: Moment,
    /// The digests of our latest tips, newest first.
    tips: VecDeque<u64>,
    /// What is to be offered again on this tip. Each block starts the list afresh.
    reminders: Vec<TxKey>,
    /// The neighbours that lead to a builder, nearest first, and how far the first makes us.
    next_hops: Vec<Slot>,
    route: Route,
    spare_pushes: Budget,
    /// By prefix. The neighbours' windows bound it. Its entries lie together, for the cache's sake.
    flights: IndexMap<u32, Flight, KeyedHasher>,
    /// Flights that wait for a parent which is already on its way, and until when.
    holds: VecDeque<(Moment, u32)>,
    checking: Checking,
    parking: Parking,
    ties: Ties,
    /// When to ask about the coins that have become cheaper to spend.
    vacancies_due: Moment,
    /// Empty, unless a defence is off.
    refused_txids: BTreeSet<u32>,
    /// The neighbours that have requests yet to be sent.
    unflushed: SlotSet,
    wants_seen: u64,
    /// When the last tick was due. Ticks keep their rhythm whatever the traffic, so the time of an
    /// announcement says nothing of where a payment began.
    last_tick: Moment,
    next_tick: Moment,
    grace: Grace,
    stats: GossipStats,
}

impl Gossip {
    /// Starts with no neighbours. `seed` must be secret.
    pub fn new(settings: Settings, is_builder: bool, seed: [u8; 32], now: Moment) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        let phase = Duration::from_millis(settings.tick_ms).mul_f64(rng.random());
        Self {
            settings,
            is_builder,
            neighbours: Neighbours::default(),
            welcomes: Budget::new(1, 16, now),
            inventory: Inventory::new(rng.random(), now),
            backlog: Vec::new(),
            tip_changed: now,
            tips: VecDeque::new(),
            reminders: Vec::new(),
            next_hops: Vec::new(),
            route: Route::NONE,
            spare_pushes: express::spare_allowance(now),
            flights: IndexMap::with_hasher(KeyedHasher::new(rng.random())),
            holds: VecDeque::new(),
            checking: Checking::default(),
            parking: Parking::default(),
            ties: Ties::default(),
            vacancies_due: Moment::NEVER,
            refused_txids: BTreeSet::new(),
            unflushed: SlotSet::default(),
            wants_seen: 0,
            last_tick: now + phase,
            next_tick: now + phase,
            grace: Grace::default(),
            stats: GossipStats::default(),
            rng,
        }
    }

    /// A gossip link has been greeted.
    pub fn handle_peer_up(&mut self, peer: &Peer, cx: &mut Context<'_>) {
        let salt = Salt(self.rng.random());
        let mut neighbour = Neighbour::new(peer, salt, cx.clock.now);
        if neighbour.is_guest() && !self.welcomes.try_spend(1, cx.clock.now) {
            neighbour.start_thin(cx.clock.now);
        }
        let Some(slot) = self.neighbours.insert(neighbour) else {
            return cx.outbox.close(peer.link, CloseReason::Unwanted("too many gossip links"));
        };
        self.neighbours.share_allowances(cx.clock.now);
        cx.outbox.send(peer.link, GossipMessage::Open(salt));
        self.announce_floor(slot, cx);
        self.announce_route(slot, cx);
    }

    /// A link is gone, whether or not it was ours. What it owed is asked of others at once.
    pub fn handle_peer_down(&mut self, link: LinkId, cx: &mut Context<'_>) {
        let Some((slot, mut neighbour)) = self.neighbours.remove(link) else { return };
        self.neighbours.share_allowances(cx.clock.now);
        self.unflushed.remove(slot);
        self.choose_route(cx);
        self.parking.remove_owner(slot);
        self.drop_held(slot, cx);
        while let Some(ask) = neighbour.asks.pop() {
            self.note_failure(ask.want.offer.id.prefix, slot, cx);
        }
        self.flush(cx);
    }

    /// A message has arrived on a link.
    pub fn handle_message(&mut self, link: LinkId, message: GossipMessage, cx: &mut Context<'_>) {
        let Some(slot) = self.neighbours.slot_of(link) else { return };
        let now = cx.clock.now;
        self.neighbours[slot].waste.spend(MESSAGE_COST_BYTES, now);
        self.neighbours[slot].serving.spend(0, now);
        if let Err(offence) = self.dispatch(slot, message, cx) {
            cx.outbox.close(link, CloseReason::Misbehaved(offence));
        }
        self.flush(cx);
        self.pause_if_in_debt(slot, cx);
        self.wake_at_next_tick(now);
    }

    /// The tip has moved, so what was refused may now be acceptable.
    pub fn handle_tip_change(&mut self, is_reorganization: bool, cx: &mut Context<'_>) {
        self.note_tip(is_reorganization, cx);
        self.end_ties(is_reorganization);
        self.tip_changed = cx.clock.now;
        self.reminders.clear();
        self.inventory.confirmed = Default::default();
        self.inventory.age_refusals();
        self.parking.wake_all();
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next wanted.
    pub fn poll_timeout(&self) -> Moment {
        let has_work = self.parking.has_woken() || !self.ties.strays.is_empty();
        if has_work { Moment::START } else { self.next_tick }
    }

    /// Does what is due.
    pub fn handle_timeout(&mut self, cx: &mut Context<'_>) {
        let now = cx.clock.now;
        self.retry_woken(cx);
        self.adopt_strays(cx);
        if now >= self.next_tick {
            self.grace.note_tick(now - self.next_tick);
            // If this node was stalled, answers may be waiting unread, and nobody else is late.
            if now - self.next_tick < self.tick() && self.settings.move_on {
                self.expire_asks(cx);
            }
            self.announce(cx);
            self.release_holds(cx);
            self.ask_about_vacancies(cx);
            self.choose_route(cx);
            for slot in self.neighbours.present().iter() {
                self.drain_queue_in_turn(slot, cx);
                self.sweep_if_due(slot, cx);
            }
            self.inventory.recent.age(now);
            self.parking.expire(now);
            self.last_tick = self.tick_before(now);
            let ticks = if self.is_busy() { 1 } else { IDLE_TICKS };
            self.next_tick = self.last_tick + self.tick() * ticks;
        }
        self.flush(cx);
    }

    /// Totals since the start.
    pub fn stats(&self) -> &GossipStats {
        &self.stats
    }

    /// What the peer on a gossip link has brought, and cost.
    pub fn peer_stats(&self, link: LinkId) -> Option<PeerStats> {
        self.neighbours.slot_of(link).map(|slot| self.neighbours[slot].stats)
    }

    /// The bytes of the packages that are parked.
    pub fn parked_bytes(&self) -> u64 {
        self.parking.bytes()
    }

    fn dispatch(
        &mut self,
        slot: Slot,
        message: GossipMessage,
        cx: &mut Context<'_>,
    ) -> Result<(), &'static str> {
        let neighbour = &mut self.neighbours[slot];
        match (neighbour.their_salt, message) {
            (None, GossipMessage::Open(salt)) => {
                neighbour.their_salt = Some(salt);
                self.sweep_if_due(slot, cx);
            }
            (None, _) | (Some(_), GossipMessage::Open(_)) => return Err("gossip must open once"),
            (_, GossipMessage::Floor { sat_per_kvb }) => neighbour.floor_sat_per_kvb = sat_per_kvb,
            (_, GossipMessage::Route { hops, millis }) => neighbour.route = Route { millis, hops },
            (_, GossipMessage::Announce { again, offers }) => {
                let source = if again { Source::Again } else { Source::Fresh };
                self.handle_offers(slot, &offers, source, cx);
            }
            (_, GossipMessage::Fetch { whole_chunks, ids }) => {
                self.serve_fetch(slot, &ids, whole_chunks, cx);
            }
            (_, GossipMessage::Complete { id, scope, have }) => {
                self.serve_complete(slot, id, scope, &have, cx);
            }
            (_, GossipMessage::Deliver(packages)) => self.handle_deliveries(slot, packages, cx)?,
            (_, GossipMessage::Push(package)) => self.handle_push(slot, package, cx)?,
            (_, GossipMessage::Sweep { start, limit, height }) => {
                self.serve_sweep(slot, start, limit, height, cx);
            }
            (_, GossipMessage::Vacant(coins)) => self.serve_vacant(slot, &coins, cx),
            (_, GossipMessage::Undone { tip }) => self.handle_undone(slot, tip, cx),
            (_, GossipMessage::Page { end, offers }) => self.handle_page(slot, end, &offers, cx)?,
        }
        Ok(())
    }

    fn pause_if_in_debt(&mut self, slot: Slot, cx: &mut Context<'_>) {
        let debt = self.neighbours[slot].debt();
        if !debt.is_zero() {
            // A longer pause than the debt lets the peer's messages be read in batches.
            cx.outbox.pause(self.neighbours[slot].link, cx.clock.now + debt + self.tick());
            self.stats.pauses += 1;
        }
    }

    fn flush(&mut self, cx: &mut Context<'_>) {
        for slot in std::mem::take(&mut self.unflushed).iter() {
            let neighbour = &mut self.neighbours[slot];
            neighbour.asks.flush(neighbour.link, cx.outbox);
            self.wake_at_next_tick(cx.clock.now);
        }
    }

    fn is_busy(&self) -> bool {
        let is_busy = |slot| {
            let neighbour = &self.neighbours[slot];
            !neighbour.asks.is_empty() || !neighbour.queue.is_empty() || neighbour.sweeps.is_busy()
        };
        !self.backlog.is_empty()
            || !self.holds.is_empty()
            || self.vacancies_due < Moment::NEVER
            || self.neighbours.present().iter().any(is_busy)
    }

    fn wake_at_next_tick(&mut self, now: Moment) {
        self.next_tick = self.next_tick.min(self.tick_before(now) + self.tick());
    }

    /// The last moment in the rhythm that is not after `now`.
    fn tick_before(&self, now: Moment) -> Moment {
        let tick_micros = self.tick().as_micros();
        let micros = (now - self.last_tick).as_micros() / tick_micros * tick_micros;
        self.last_tick + Duration::from_micros(micros as u64)
    }

    fn tick(&self) -> Duration {
        Duration::from_millis(self.settings.tick_ms.max(1))
    }
}
