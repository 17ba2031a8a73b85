//! The express path: a wallet's package is pushed, without waiting or asking, along the shortest
//! route to a builder, and by that builder to all the others.
//!
//! Only the builders need a rescue in a hurry. Reaching them takes a few links out of the network's
//! hundred thousand, so it can be done eagerly while everything else is batched.
//!
//! Any relay can claim the best route and drop what it is given. So a node whose best route does not
//! start at a builder sends spare copies along others. If they are all dropped too, the package is
//! left to ordinary gossip.

use ferro_chain::{Tx, Txid};
use ferro_pool::{Accepted, Pool, TxKey};

use super::id::{Fingerprint, sat_per_kvb};
use super::message::bytes_of;
use super::neighbour::Slot;
use super::serving::is_relayable;
use super::{Context, Gossip, GossipMessage};
use crate::budget::Budget;
use crate::{Direction, Moment};

/// A longer route is no route. This ends the counting when a loop forms.
const MAX_HOPS: u8 = 12;
/// What a hop is taken to cost beside its delay, so that near ties go to the shorter route.
const HOP_MILLIS: u16 = 5;
/// A change in distance that is worth telling the neighbours.
const NEWS_MILLIS: u16 = 15;
/// The heaviest package that is pushed. A push may be refused, and then it was our waste.
const MAX_BYTES: u64 = 24 << 10;
/// The spare copies that a wallet's own node sends.
const SPARES_AT_SOURCE: usize = 7;
/// Those that each relay after it sends.
const SPARES_AT_RELAY: usize = 1;
/// All spare copies together. Many arrive second, so this keeps whoever causes them from using up
/// what our neighbours let us waste.
const SPARE_BYTES_PER_S: u64 = 128 << 10;
const SPARE_BURST_BYTES: u64 = 256 << 10;

/// The distance to the nearest builder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Route {
    pub(super) millis: u16,
    pub(super) hops: u8,
}

impl Route {
    pub(super) const NONE: Self = Self { millis: u16::MAX, hops: u8::MAX };
    const HERE: Self = Self { millis: 0, hops: 0 };
}

/// How many packages one neighbour may have us push on.
#[derive(Debug)]
pub(super) struct PushAllowance {
    fresh: Budget,
    /// Keeps a bump loop from reaching the builders version by version.
    replacements: Budget,
}

impl PushAllowance {
    pub(super) fn new(now: Moment) -> Self {
        Self { fresh: Budget::new(2_000, 2_000, now), replacements: Budget::new(4, 16, now) }
    }
}

pub(super) fn spare_allowance(now: Moment) -> Budget {
    Budget::new(SPARE_BYTES_PER_S, SPARE_BURST_BYTES, now)
}

impl Gossip {
    /// Pushes a local package toward the builders, who will see roughly where it came from.
    pub fn express(&mut self, package: &[Tx], cx: &mut Context<'_>) {
        let spent = || package.iter().flat_map(Tx::outpoints);
        let is_childless = |tx: &&Tx| spent().all(|outpoint| outpoint.txid != tx.txid());
        for tx in package.iter().filter(is_childless) {
            self.push_onward(tx.txid(), SPARES_AT_SOURCE, cx);
        }
    }

    fn push_onward(&mut self, txid: Txid, spares: usize, cx: &mut Context<'_>) {
        let Some(key) = cx.pool.key_of(&txid).filter(|_| self.settings.express) else { return };
        let is_colleague = |slot: &Slot| self.is_builder && self.neighbours[*slot].is_builder;
        let colleagues: Vec<Slot> = self.neighbours.present().iter().filter(is_colleague).collect();
        for slot in colleagues.into_iter().chain(self.next_hops.first().copied()) {
            self.push(slot, key, cx);
        }
        for slot in self.spare_hops(spares) {
            if self.spare_pushes.left(cx.clock.now) > 0 {
                let bytes = self.push(slot, key, cx);
                self.spare_pushes.spend(bytes, cx.clock.now);
            }
        }
    }

    /// A builder has proved who it is, so one copy to a builder is enough.
    fn spare_hops(&self, count: usize) -> Vec<Slot> {
        match self.next_hops.iter().position(|slot| self.neighbours[*slot].is_builder) {
            Some(0) => Vec::new(),
            Some(rank) => vec![self.next_hops[rank]],
            None => self.next_hops.iter().skip(1).take(count).copied().collect(),
        }
    }

    /// Pushes on what a neighbour pushed to us, if it was new and the neighbour is within its
    /// allowance. What one builder pushes to another has been sent to them all.
    pub(super) fn pass_on(
        &mut self,
        from: Slot,
        txid: Txid,
        accepted: &Accepted,
        cx: &mut Context<'_>,
    ) {
        let neighbour = &mut self.neighbours[from];
        let allowance = match accepted.replacement {
            None => &mut neighbour.express.fresh,
            Some(_) => &mut neighbour.express.replacements,
        };
        let is_wanted = accepted.has_added() && !(self.is_builder && neighbour.is_builder);
        if is_wanted && allowance.try_spend(1, cx.clock.now) {
            self.push_onward(txid, SPARES_AT_RELAY, cx);
        }
    }

    /// Ranks the neighbours by how near they are to a builder, and slow ones last. One that dialled
    /// us and is not a builder itself is left out, or anyone could draw the pushes of a whole region.
    pub(super) fn choose_route(&mut self, cx: &mut Context<'_>) {
        let through = |slot: Slot| {
            let neighbour = &self.neighbours[slot];
            let is_ours = neighbour.direction == Direction::Outbound;
            let route = if neighbour.is_builder { Route::HERE } else { neighbour.route };
            let is_usable = (neighbour.is_builder || is_ours) && route.hops < MAX_HOPS;
            let delay = u16::try_from(neighbour.sweeps.round_trip?.as_millis() / 2).ok()?;
            let millis = route.millis.checked_add(delay)?.checked_add(HOP_MILLIS)?;
            let is_last_resort = !neighbour.asks.is_reliable(cx.clock.now);
            is_usable.then(|| (is_last_resort, Route { millis, hops: route.hops + 1 }, slot))
        };
        let usable = self.neighbours.present().iter().filter(|_| !self.is_builder);
        let mut ranked: Vec<_> = usable.filter_map(through).collect();
        ranked.sort_unstable();
        self.next_hops = ranked.iter().map(|(.., slot)| *slot).collect();
        let route = ranked.first().map_or(Route::NONE, |(_, route, _)| *route);
        if route.hops != self.route.hops || route.millis.abs_diff(self.route.millis) > NEWS_MILLIS {
            self.route = route;
            self.neighbours.present().iter().for_each(|slot| self.announce_route(slot, cx));
        }
    }

    pub(super) fn announce_route(&self, slot: Slot, cx: &mut Context<'_>) {
        let (neighbour, Route { hops, millis }) = (&self.neighbours[slot], self.route);
        if neighbour.direction == Direction::Inbound && !self.is_builder {
            cx.outbox.send(neighbour.link, GossipMessage::Route { hops, millis });
        }
    }

    /// Returns the bytes that it sent.
    fn push(&mut self, slot: Slot, key: TxKey, cx: &mut Context<'_>) -> u64 {
        let Some(target) = cx.pool.tx(key).map(Fingerprint::of) else { return 0 };
        let floor = self.neighbours[slot].floor_sat_per_kvb;
        if self.inventory.recent.touch(target).known.contains(slot)
            || !is_worth_pushing(key, floor, cx.pool)
        {
            return 0;
        }
        self.inventory.recent.touch(target).known.insert(slot);
        let package = self.with_unknown_ancestors(slot, key, cx.pool);
        let bytes = bytes_of(&package);
        cx.outbox.send(self.neighbours[slot].link, GossipMessage::Push(package));
        self.stats.pushes += 1;
        bytes
    }
}

fn is_worth_pushing(key: TxKey, floor_sat_per_kvb: u64, pool: &Pool) -> bool {
    let txs: Vec<_> =
        pool.ancestors(key).chain([key]).filter_map(|key| pool.tx(key).cloned()).collect();
    let pays = pool.chunk_feerate(key).is_some_and(|rate| sat_per_kvb(rate) >= floor_sat_per_kvb);
    pays && is_relayable(key, pool) && bytes_of(&txs) <= MAX_BYTES
}
