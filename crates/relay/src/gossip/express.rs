//! Express: a wallet's package goes, without waiting for a tick, along the shortest route to a
//! builder, and from that builder to all the others.
//!
//! Only the builders need a rescue in a hurry. Reaching them takes a few links out of the network's
//! hundred thousand, so it can be done eagerly while everything else is batched.
//!
//! **It cannot be skipped.** A node passes each package on once, whatever its size, and even if it
//! already had it by another way. **It cannot be clogged.** Pushes on a link stay within what the
//! receiver reads without charge. Beyond that a package is offered at once instead, which costs one
//! round trip and puts it in the receiver's queue, where the best goes first. Part of each link's
//! allowance is kept for this node's own packages.

use std::collections::{BTreeSet, VecDeque};

use ferro_chain::{OutPoint, Tx, Txid};
use ferro_pool::Pool;

use super::context::{Common, Context};
use super::id::{Fingerprint, ShortId};
use super::listing::Listing;
use super::message::{GossipMessage, MAX_ITEMS, Offer, bytes_of};
use super::neighbour::{MESSAGE_COST_BYTES, Neighbour, OFFER_COST_BYTES};
use super::packing;
use super::routes::Routes;
use super::slots::{PerPeer, Slot};
use crate::budget::Budget;
use crate::{Direction, Moment};

/// What we push on one link, each second and at once, if the receiver takes us for a stranger. With
/// our offers it stays within what `neighbour` allows one.
const AS_STRANGER_BYTES: (u64, u64) = (32 << 10, 192 << 10);
/// The same if the receiver chose us, or we are a builder.
const AS_FRIEND_BYTES: (u64, u64) = (256 << 10, 1 << 20);
/// The heaviest package that is pushed.
const MOST_PUSHED_BYTES: u64 = 24 << 10;
/// What others' pushes leave of a link's allowance, and what their offers leave.
const KEPT_BYTES: (u64, u64) = (64 << 10, 32 << 10);
/// The spare copies that a wallet's own node sends, and that each relay after it sends.
const SPARES: (usize, usize) = (7, 1);
/// The messages and offers made in one turn.
const SENT_PER_TURN: usize = 512;
/// The coins that are watched for a bump loop in one tick.
const WATCHED_COINS: usize = 16_384;

pub(super) struct Express {
    is_enabled: bool,
    is_builder: bool,
    links: PerPeer<Link>,
    /// What is to be passed on. Each pooled transaction joins once, so the pool bounds it.
    queue: VecDeque<Parcel>,
    /// Others' packages that replace one of this tick. They go at the next tick if they are still
    /// there, so a bump loop reaches the builders ten times a second and not version by version.
    bumps: Vec<Parcel>,
    coins_of_tick: BTreeSet<OutPoint>,
}

struct Link {
    allowance: Budget,
    /// Offers that wait for the allowance to cover a message, at the latest until the tick.
    offers: Vec<Offer>,
}

#[derive(Clone, Copy)]
struct Parcel {
    txid: Txid,
    /// The neighbour that it came from, unless it is our own.
    from: Option<Slot>,
}

impl Express {
    pub(super) fn new(is_enabled: bool, is_builder: bool) -> Self {
        Self {
            is_enabled,
            is_builder,
            links: PerPeer::default(),
            queue: VecDeque::new(),
            bumps: Vec::new(),
            coins_of_tick: BTreeSet::new(),
        }
    }

    pub(super) fn add_peer(&mut self, slot: Slot, neighbour: &Neighbour, now: Moment) {
        let is_friend = self.is_builder || neighbour.direction == Direction::Inbound;
        let (per_second, burst) = if is_friend { AS_FRIEND_BYTES } else { AS_STRANGER_BYTES };
        let allowance = Budget::new(per_second, burst, now);
        self.links.insert(slot, Link { allowance, offers: Vec::new() });
    }

    pub(super) fn remove_peer(&mut self, slot: Slot) {
        self.links.remove(slot);
    }

    /// Queues a package of this node's own, ahead of all others.
    pub(super) fn start(&mut self, package: &[Tx], common: &mut Common) {
        let spent = || package.iter().flat_map(Tx::outpoints);
        let is_childless = |tx: &&Tx| spent().all(|outpoint| outpoint.txid != tx.txid());
        for tx in package.iter().rev().filter(is_childless).filter(|_| self.is_enabled) {
            common.inventory.recent.touch(Fingerprint::of(tx)).is_expressed = true;
            self.queue.push_front(Parcel { txid: tx.txid(), from: None });
        }
    }

    /// Queues what a neighbour sent by express, or the twin of it that we hold, unless we have passed
    /// that on before. What one builder sends to another, it has sent to them all.
    pub(super) fn pass_on(&mut self, id: ShortId, from: Slot, common: &mut Common, pool: &Pool) {
        let key = common.inventory.find_pooled((id, common.neighbours[from].salt()), pool);
        let key = key.or_else(|| common.inventory.find_prefix(id.prefix));
        let Some(tx) = key.and_then(|key| pool.tx(key)) else { return };
        let has_arrived = self.is_builder && common.neighbours[from].is_builder;
        // What is no longer recent has reached the builders by gossip.
        let Some(recent) = common.inventory.recent.find(Fingerprint::of(tx)) else { return };
        if !self.is_enabled || has_arrived || std::mem::replace(&mut recent.is_expressed, true) {
            return;
        }
        let parcel = Parcel { txid: tx.txid(), from: Some(from) };
        if tx.outpoints().any(|coin| self.coins_of_tick.contains(&coin)) {
            self.bumps.push(parcel);
        } else {
            self.queue.push_back(parcel);
        }
        if self.coins_of_tick.len() < WATCHED_COINS {
            self.coins_of_tick.extend(tx.outpoints());
        }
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
        mut offered: impl FnMut(Slot, u64),
    ) {
        let (mut sent, now) = (0, cx.clock.now);
        while sent < SENT_PER_TURN
            && let Some(Parcel { txid, from }) = self.queue.pop_front()
        {
            sent += 1;
            let Some(key) = cx.pool.key_of(&txid) else { continue };
            let members = cx.pool.ancestors(key).chain([key]).filter_map(|key| cx.pool.tx(key));
            let bytes = members.map(|tx| u64::from(tx.size())).sum();
            let Some(listing) = Listing::with_bytes(key, bytes, cx.pool) else { continue };
            let spares = if from.is_none() { SPARES.0 } else { SPARES.1 };
            for slot in routes.next_hops(spares, common) {
                let (neighbour, link) = (&common.neighbours[slot], &mut self.links[slot]);
                if Some(slot) == from || listing.sat_per_kvb < neighbour.floor_sat_per_kvb {
                    continue;
                }
                sent += 1;
                let recents = &mut common.inventory.recent;
                let known = &mut recents.touch(listing.fingerprint).known;
                // The heavier a package of others, the more it must leave, so a light one still fits.
                let needed = if from.is_none() { bytes } else { KEPT_BYTES.0 + 4 * bytes };
                if !known.contains(slot)
                    && bytes <= MOST_PUSHED_BYTES
                    && needed <= link.allowance.left(now)
                {
                    known.insert(slot);
                    let package = packing::with_unknown_ancestors(key, slot, recents, cx.pool);
                    link.allowance.spend(MESSAGE_COST_BYTES + bytes_of(&package), now);
                    common.send(slot, GossipMessage::Push(package), cx.outbox);
                } else {
                    let listing = if from.is_none() { listing.put_first() } else { listing };
                    link.offers.push(listing.offer(neighbour.our_salt));
                    offered(slot, bytes);
                    if from.is_none() {
                        link.send_offers(slot, common, cx);
                    }
                }
                common.stats.pushes += 1;
            }
        }
        for slot in self.links.slots().iter().filter(|_| sent > 0) {
            if self.links[slot].allowance.left(now) > KEPT_BYTES.1 {
                self.links[slot].send_offers(slot, common, cx);
            }
        }
    }
}

impl Link {
    fn send_offers(&mut self, slot: Slot, common: &Common, cx: &mut Context<'_>) {
        for offers in std::mem::take(&mut self.offers).chunks(MAX_ITEMS) {
            let cost = MESSAGE_COST_BYTES + OFFER_COST_BYTES * offers.len() as u64;
            self.allowance.spend(cost, cx.clock.now);
            common.send(slot, GossipMessage::Express(offers.to_vec()), cx.outbox);
        }
    }
}
