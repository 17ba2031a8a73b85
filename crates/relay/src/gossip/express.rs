//! Express: a wallet's package goes, without waiting for a tick, along the shortest route to a
//! builder, and from that builder to all the others.
//!
//! Only the builders need a rescue in a hurry. Reaching them takes a few links out of the network's
//! hundred thousand, so it can be done eagerly while everything else is batched.
//!
//! **It cannot be skipped.** A node passes each package on once, whatever its size, and even if it
//! already had it by another way. Seconds later it does so again, so a repeat travels the whole route. **It cannot be clogged.** Pushes on a link stay within what the
//! receiver reads without charge. Beyond that a package is offered at once instead, which costs one
//! round trip and an eighth as much of the allowance. The more bytes are ahead of a package in the
//! [`Ranker`], the more of the allowance it must leave, so junk never takes what a rescue needs.
//! Part is kept for this node's own packages.
//!
//! Relays' pools can be full of junk that no builder will take. So a package that beats the price of
//! recent blocks is pushed through floors that refuse it, and a relay that only its own floor keeps
//! from pooling one carries it on all the same. Such a package cannot be offered, so it goes no further
//! where it cannot be pushed, and its wallet's node sends it again after the next block.
//!
//! A pin and a package can each keep the other out, and then neither spreads into the other's part of
//! the network. So a node that refuses a package for a conflict sends the rival back along the
//! package's trail. Relays do not judge it. The wallet's node does, and a ladder there outbids it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use ferro_chain::{OutPoint, Tx, Txid};
use ferro_pool::{PassedAtPrice, Pool};
use ferro_wire::gossip::{
    GossipMessage, MAX_ITEMS, MAX_PACKAGE_TXS, MAX_RIVAL_TXS, Offer, Package, Scope, ShortId,
    bytes_of, sat_per_kvb,
};
use ferro_wire::{Fingerprint, MAX_MESSAGE_BYTES, Moment};

use super::context::{Common, Context};
use super::inventory::find_pooled;
use super::listing::Listing;
use super::neighbour::{MESSAGE_COST_BYTES, Neighbour};
use super::packing;
use super::ranking::{Ranker, Way, rank};
use super::routes::Routes;
use super::slots::{PeerSlot, PeerSlotSet, PerPeer};
use super::trails::{Sender, Trails};
use crate::Direction;
use crate::budget::Budget;
use crate::generations::Generations;
use crate::intake::{Outcome, Verdict};
use crate::parts::{childless, connected_parts};

/// What we push on one link, each second and at once, if the receiver takes us for a stranger. With
/// our offers it stays within what `neighbour` allows one.
const AS_STRANGER_BYTES: (u64, u64) = (32 << 10, 192 << 10);
/// The same if the receiver chose us, or we are a builder.
const AS_FRIEND_BYTES: (u64, u64) = (256 << 10, 1 << 20);
/// The heaviest package that is pushed if it could be offered.
const MOST_PUSHED_BYTES: u64 = 24 << 10;
/// The part of a link's allowance that is kept for our own packages: from others' pushes, and from
/// their offers.
const KEPT_BYTES: (u64, u64) = (64 << 10, 32 << 10);
/// Beyond that, a package of others must leave unused its own size, and this multiple of the bytes
/// that are ranked ahead of it, up to this limit.
const YIELDED: (u64, u64) = (8, 96 << 10);
/// An offer costs this many times less than a push. That bounds free relay by express.
const OFFER_DISCOUNT: u64 = 8;
/// The spare copies that a wallet's own node sends, and that each relay after it sends.
const SPARES: (usize, usize) = (7, 1);
/// The messages and offers made in one turn.
const SENT_PER_TURN: usize = 512;
/// The coins that are watched for a bump loop in one tick.
const WATCHED_COINS: usize = 16_384;
/// The carried packages that are remembered, so that none goes round a loop of routes.
const CARRIED: usize = 8_192;

pub(super) struct Express {
    is_enabled: bool,
    is_builder: bool,
    links: PerPeer<Link>,
    /// What is to be passed on. A slice of the intake adds less than a turn here sends.
    queue: VecDeque<Outgoing>,
    /// Others' packages that replace one of this tick. They go at the next tick if they are still
    /// there, so a bump loop reaches the builders ten times a second and not version by version.
    bumps: Vec<Outgoing>,
    coins_of_tick: BTreeSet<OutPoint>,
    /// The names of the packages that have been carried on without being pooled, since the last block.
    carried: Generations<u64, (), CARRIED>,
    ranking: Ranker,
    trails: Trails,
}

struct Link {
    allowance: Budget,
    /// Offers that wait for the allowance to cover a message, at the latest until the tick.
    offers: Vec<Offer>,
}

struct Outgoing {
    payload: Payload,
    /// The neighbour that it came from, unless it is our own.
    from: Option<PeerSlot>,
}

enum Payload {
    Pooled(Txid),
    /// With the transaction that it is about at the end, and its feerate in sat/kvB.
    Unpooled(Package, u64),
}

/// What a package asks of a link's allowance.
#[derive(Clone, Copy)]
struct Demand {
    bytes: u64,
    /// Its wait in the ranking, unless it is our own.
    wait_bytes: Option<u64>,
}

impl Express {
    pub(super) fn new(is_enabled: bool, is_builder: bool, now: Moment) -> Self {
        Self {
            is_enabled,
            is_builder,
            links: PerPeer::default(),
            queue: VecDeque::new(),
            bumps: Vec::new(),
            coins_of_tick: BTreeSet::new(),
            carried: Generations::default(),
            ranking: Ranker::new(now),
            trails: Trails::default(),
        }
    }

    pub(super) fn add_peer(&mut self, slot: PeerSlot, neighbour: &Neighbour, now: Moment) {
        let is_friend = self.is_builder || neighbour.direction == Direction::Inbound;
        let (per_second, burst) = if is_friend { AS_FRIEND_BYTES } else { AS_STRANGER_BYTES };
        let allowance = Budget::new(per_second, burst, now);
        self.links.insert(slot, Link { allowance, offers: Vec::new() });
    }

    pub(super) fn remove_peer(&mut self, slot: PeerSlot) {
        self.links.remove(slot);
    }

    /// Queues a package of this node's own, ahead of all others.
    pub(super) fn start(&mut self, package: &[Tx], common: &mut Common, pool: &Pool) {
        for part in connected_parts(package).iter().filter(|_| self.is_enabled) {
            let leaves = childless(part);
            for tx in part.iter().filter(|tx| leaves.contains(&tx.txid())) {
                if !pool.contains(&tx.txid()) {
                    let payload = Payload::Unpooled(ending_with(tx, part), u64::MAX);
                    self.queue.push_front(Outgoing { payload, from: None });
                    break;
                }
                common.inventory.recent.touch(Fingerprint::of(tx)).is_expressed = true;
                self.queue.push_front(Outgoing { payload: Payload::Pooled(tx.txid()), from: None });
            }
        }
    }

    /// Offers pooled packages of this node's own to one neighbour, and returns their bytes.
    pub(super) fn offer_first(
        &mut self,
        slot: PeerSlot,
        packages: &[Arc<[Tx]>],
        common: &mut Common,
        cx: &mut Context<'_>,
    ) -> u64 {
        let (link, salt) = (&mut self.links[slot], common.neighbours[slot].our_salt);
        for package in packages.iter().filter(|_| self.is_enabled) {
            let keys = childless(package).into_iter().filter_map(|txid| cx.pool.key_of(&txid));
            let listings =
                keys.filter_map(|key| Listing::with_bytes(key, bytes_of(package), cx.pool));
            for listing in listings {
                common.inventory.recent.touch(listing.fingerprint).is_expressed = true;
                link.offers.push(listing.put_first().offer(salt));
            }
        }
        let bytes = link.offers.iter().map(Offer::most_bytes).sum();
        link.send_offers(slot, common, cx);
        bytes
    }

    /// Queues what a neighbour sent by express, or the twin of it that we hold, unless we have passed
    /// that on before.
    pub(super) fn pass_on(
        &mut self,
        id: ShortId,
        from: PeerSlot,
        common: &mut Common,
        pool: &Pool,
    ) {
        let key = find_pooled((id, common.neighbours[from].salt()), pool);
        let key = key.or_else(|| Some(pool.with_prefix(id.prefix).next()?.0));
        let tx = key.and_then(|key| pool.tx(key)).filter(|_| self.goes_on(from, common));
        let Some(tx) = tx else { return };
        let recent = common.inventory.recent.touch(Fingerprint::of(tx));
        if std::mem::replace(&mut recent.is_expressed, true) {
            return;
        }
        let outgoing = Outgoing { payload: Payload::Pooled(tx.txid()), from: Some(from) };
        if tx.outpoints().any(|coin| self.coins_of_tick.contains(&coin)) {
            self.bumps.push(outgoing);
        } else {
            self.queue.push_back(outgoing);
        }
        if self.coins_of_tick.len() < WATCHED_COINS {
            self.coins_of_tick.extend(tx.outpoints());
        }
    }

    /// Queues what was judged as a bid, if only our floor, our cap or a bar kept it out of the pool.
    pub(super) fn carry(&mut self, verdict: &Verdict, common: &Common) {
        let from = verdict.origin.link().and_then(|link| common.neighbours.slot_of(link));
        let bid = verdict.bid.as_ref().filter(|_| from.is_some_and(|it| self.goes_on(it, common)));
        let Some(PassedAtPrice { feerate, txs }) = bid.map(Box::as_ref) else { return };
        if let Some(target) = txs.iter().find(|tx| tx.txid() == verdict.target.txid()) {
            let payload = Payload::Unpooled(ending_with(target, txs), sat_per_kvb(*feerate));
            self.queue.push_back(Outgoing { payload, from });
        }
    }

    /// If conflicts kept out what a neighbour sent by express, sends the neighbour all that fit a message.
    pub(super) fn answer(&mut self, verdict: &Verdict, common: &Common, cx: &mut Context<'_>) {
        let Outcome::Refused { refusal, .. } = &verdict.outcome else { return };
        let to = verdict.origin.link().and_then(|it| common.neighbours.slot_of(it));
        let Some(to) = to.filter(|_| refusal.reason.is_fee()) else { return };
        let mut rival = Package::new();
        for txid in &refusal.conflicts {
            let key = cx.pool.key_of(txid).filter(|_| rival.iter().all(|tx| tx.txid() != *txid));
            let Some(key) = key else { continue };
            let cluster = packing::with_relatives(key, Scope::Cluster, 0, cx.pool);
            if rival.len() + cluster.len() > MAX_RIVAL_TXS {
                break;
            }
            let news: Package = cluster.into_iter().filter(|tx| !rival.contains(tx)).collect();
            rival.extend(news);
        }
        if !rival.is_empty() {
            self.send_rival(to, verdict.target.clone(), rival, common, cx);
        }
    }

    /// Passes a rival back along the loser's trail. Returns it if that trail starts at this node.
    pub(super) fn handle_rival(
        &mut self,
        from: PeerSlot,
        (loser, rival): (Tx, Package),
        common: &Common,
        cx: &mut Context<'_>,
    ) -> Option<(Txid, Package)> {
        match self.trails.follow_back(loser.txid(), from)? {
            Sender::Wallet => return Some((loser.txid(), rival)),
            Sender::Neighbour(to) => self.send_rival(to, loser, rival, common, cx),
        }
        None
    }

    pub(super) fn handle_tip_change(&mut self) {
        self.carried = Generations::default();
    }

    pub(super) fn has_work(&self) -> bool {
        !self.queue.is_empty()
    }

    pub(super) fn is_busy(&self) -> bool {
        !self.coins_of_tick.is_empty()
    }

    pub(super) fn tick(&mut self, common: &Common, cx: &mut Context<'_>) {
        self.coins_of_tick.clear();
        self.queue.extend(self.bumps.drain(..));
        for slot in self.links.slots().iter() {
            self.links[slot].send_offers(slot, common, cx);
        }
    }

    /// Sends a slice of the queue, and tells `offered` how many bytes it offered to whom.
    pub(super) fn work(
        &mut self,
        routes: &Routes,
        common: &mut Common,
        cx: &mut Context<'_>,
        mut offered: impl FnMut(PeerSlot, u64),
    ) {
        let mut sent = 0;
        while sent < SENT_PER_TURN
            && let Some(Outgoing { payload, from }) = self.queue.pop_front()
        {
            let mut hops =
                routes.next_hops(if from.is_none() { SPARES.0 } else { SPARES.1 }, common);
            hops.retain(|slot| Some(*slot) != from);
            sent += 1 + hops.len();
            let (txid, package, listing, pays) = match payload {
                Payload::Unpooled(package, _)
                    if from.is_some() && self.carried.get(&name_of(&package)).is_some() =>
                {
                    continue;
                }
                Payload::Unpooled(package, pays) => {
                    (package[package.len() - 1].txid(), package, None, pays)
                }
                Payload::Pooled(txid) => {
                    let Some(key) = cx.pool.key_of(&txid) else { continue };
                    let package = packing::with_relatives(key, Scope::Ancestors, 0, cx.pool);
                    let listing = Listing::with_bytes(key, bytes_of(&package), cx.pool);
                    let Some(listing) = listing else { continue };
                    (txid, package, Some(listing), listing.sat_per_kvb)
                }
            };
            let bytes = bytes_of(&package);
            let wait_bytes = from.map(|from| {
                let wait_bytes = self.ranking.join(pays, bytes, cx.clock.now);
                self.ranking.vouch((Way::Link(from), None), bytes, wait_bytes)
            });
            let demand = Demand { bytes, wait_bytes };
            let (mut trail, mut is_carried) = (PeerSlotSet::default(), false);
            for slot in hops {
                trail.insert(slot);
                let link = &mut self.links[slot];
                match listing {
                    Some(listing) if pays >= common.neighbours[slot].floor_sat_per_kvb => {
                        offered(slot, link.send_pooled(slot, (listing, demand), common, cx));
                    }
                    Some(_) if pays < sat_per_kvb(cx.block_price) => {}
                    _ if link.can_push(demand, cx.clock.now) => {
                        link.push(slot, package.clone(), common, cx);
                        is_carried = true;
                    }
                    _ => {}
                }
            }
            if is_carried {
                self.carried.insert(name_of(&package), ());
            }
            self.trails.insert(txid, from.map_or(Sender::Wallet, Sender::Neighbour), trail);
        }
        for slot in self.links.slots().iter().filter(|_| sent > 0) {
            if self.links[slot].allowance.left(cx.clock.now) > KEPT_BYTES.1 {
                self.links[slot].send_offers(slot, common, cx);
            }
        }
    }

    /// It counts as a push. If the slot has passed to another peer meanwhile, that one ignores it.
    fn send_rival(
        &mut self,
        to: PeerSlot,
        loser: Tx,
        rival: Package,
        common: &Common,
        cx: &mut Context<'_>,
    ) {
        let bytes = bytes_of(&rival) + 2 * u64::from(loser.size());
        let demand = Demand { bytes, wait_bytes: Some(0) };
        let fits = self.links.get(to).is_some_and(|link| link.can_push(demand, cx.clock.now));
        if fits && rival.len() <= MAX_RIVAL_TXS {
            self.links[to].allowance.spend(MESSAGE_COST_BYTES + bytes, cx.clock.now);
            common.send(to, GossipMessage::Rival { loser, rival }, cx.outbox);
        }
    }

    /// What one builder sends to another, it has sent to them all.
    fn goes_on(&self, from: PeerSlot, common: &Common) -> bool {
        self.is_enabled && !(self.is_builder && common.neighbours[from].is_builder)
    }
}

impl Link {
    fn can_push(&self, demand: Demand, now: Moment) -> bool {
        demand.bytes < MAX_MESSAGE_BYTES as u64 - 8 && self.can_pay(demand, (1, KEPT_BYTES.0), now)
    }

    fn can_pay(&self, demand: Demand, (discount, kept_bytes): (u64, u64), now: Moment) -> bool {
        let yielded = |wait: u64| {
            demand.bytes.min(MOST_PUSHED_BYTES) + YIELDED.0 * wait.saturating_sub(demand.bytes)
        };
        let left = demand.wait_bytes.map(|it| kept_bytes + YIELDED.1.min(yielded(it) / discount));
        demand.bytes / discount + left.unwrap_or(0) <= self.allowance.left(now)
    }

    /// Pushes or offers a transaction, or leaves it to the announcer. Returns the bytes that it offered.
    fn send_pooled(
        &mut self,
        slot: PeerSlot,
        (listing, demand @ Demand { bytes, wait_bytes }): (Listing, Demand),
        common: &mut Common,
        cx: &mut Context<'_>,
    ) -> u64 {
        let recents = &mut common.inventory.recent;
        let known = &mut recents.touch(listing.fingerprint).known;
        if !known.contains(slot)
            && bytes <= MOST_PUSHED_BYTES
            && self.can_push(demand, cx.clock.now)
        {
            known.insert(slot);
            let to = (slot, common.neighbours[slot].is_builder);
            let package = packing::ahead_of_its_ancestors(listing.key, to, recents, cx.pool);
            self.push(slot, package, common, cx);
            return 0;
        }
        let listing = match wait_bytes {
            None => listing.put_first(),
            Some(_) if !self.can_pay(demand, (OFFER_DISCOUNT, KEPT_BYTES.1), cx.clock.now) => {
                return 0;
            }
            Some(wait_bytes) => {
                self.allowance.spend(bytes / OFFER_DISCOUNT, cx.clock.now);
                listing.ranked(rank(wait_bytes))
            }
        };
        self.offers.push(listing.offer(common.neighbours[slot].our_salt));
        common.stats.pushes += 1;
        if wait_bytes.is_none() {
            self.send_offers(slot, common, cx);
        }
        bytes
    }

    fn push(
        &mut self,
        slot: PeerSlot,
        package: Package,
        common: &mut Common,
        cx: &mut Context<'_>,
    ) {
        self.allowance.spend(MESSAGE_COST_BYTES + bytes_of(&package), cx.clock.now);
        common.stats.pushes += 1;
        common.send(slot, GossipMessage::Push(package), cx.outbox);
    }

    fn send_offers(&mut self, slot: PeerSlot, common: &Common, cx: &mut Context<'_>) {
        for offers in std::mem::take(&mut self.offers).chunks(MAX_ITEMS - 1) {
            self.allowance.spend(MESSAGE_COST_BYTES, cx.clock.now);
            common.send(slot, GossipMessage::Express(offers.to_vec()), cx.outbox);
        }
    }
}

/// Names a package by every member's witness, so that a twin which cannot get through does not stand
/// in for one that can.
fn name_of(package: &[Tx]) -> u64 {
    package.iter().fold(0, |name, tx| name.wrapping_add(Fingerprint::of(tx).digest))
}

/// At most a package's worth of `txs`, with `target` at the end.
fn ending_with(target: &Tx, txs: &[Tx]) -> Package {
    let others = txs.iter().filter(|tx| *tx != target).rev().take(MAX_PACKAGE_TXS - 1);
    let mut package: Package = [target].into_iter().chain(others).cloned().collect();
    package.reverse();
    package
}
