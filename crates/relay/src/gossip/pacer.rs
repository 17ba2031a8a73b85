//! Bounds how many bytes a node offers each second, which bounds free relay.
//!
//! Each lane here carries far more than blocks could ever confirm. Beyond that rate offers wait, and go
//! in the order of the [`Ranker`]. A third of the rate goes to the oldest, so that none starves.
//!
//! It is offers that wait, and never answers, because those go in order and would hold up all that was
//! asked for after them. A version that is replaced meanwhile is never sent.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ferro_pool::{Chunk, Pool, TxKey};

use super::id::Magnitude;
use super::listing::Listing;
use super::ranking::{Ranker, Way, claimed_wait, rank};
use crate::Moment;
use crate::budget::Budget;

/// Payments and nearly all rescues are at most this large, and never wait behind anything larger.
pub(super) const LIGHT_BYTES: u64 = 2 << 10;
/// What each lane offers in a second, and at once. The light one is as fast as a core can admit
/// payments. The heavy one is twice what ample blocks could confirm if they held only witnesses.
const LIGHT_RATE: (u64, u64) = (20 << 20, 32 << 20);
const HEAVY_RATE: (u64, u64) = (4 << 20, 16 << 20);
pub(super) const LIGHT_SPEED: u64 = LIGHT_RATE.0 / HEAVY_RATE.0;

pub(super) struct Pacer {
    /// The light lane, and the heavy one.
    lanes: [Lane; 2],
}

struct Lane {
    budget: Budget,
    /// How many times faster it is than the slowest lane.
    speed: u64,
    ranking: Ranker,
    held: BTreeMap<TxKey, Held>,
    line: BTreeSet<(SortKey, TxKey)>,
    /// What is held, oldest first, and some that no longer is.
    by_age: VecDeque<TxKey>,
    /// How far the oldest are behind their third.
    owed_to_oldest: i64,
    arrivals: u64,
}

/// A rank, and the order of arrival.
type SortKey = (Reverse<Magnitude>, u64);

#[derive(Clone, Copy)]
struct Held {
    /// With the ancestors that were held when it came.
    bytes: u64,
    wait_bytes: u64,
    arrival: u64,
}

impl Pacer {
    pub(super) fn new(now: Moment) -> Self {
        let lane = |(per_second, burst)| Lane {
            budget: Budget::new(per_second, burst, now),
            speed: per_second / HEAVY_RATE.0,
            ranking: Ranker::new(now),
            held: BTreeMap::new(),
            line: BTreeSet::new(),
            by_age: VecDeque::new(),
            owed_to_oldest: 0,
            arrivals: 0,
        };
        Self { lanes: [LIGHT_RATE, HEAVY_RATE].map(lane) }
    }

    /// Returns a new listing if it may be offered as it is. Otherwise it is ranked, and kept.
    pub(super) fn admit(
        &mut self,
        listing: Listing,
        is_flood: bool,
        pool: &Pool,
        now: Moment,
    ) -> Option<Listing> {
        let mut bytes = listing.bytes();
        if self.is_busy() {
            let is_held = |key: &TxKey| self.lanes.iter().any(|lane| lane.held.contains_key(key));
            if is_held(&listing.key) {
                return None;
            }
            // Whoever fetches a child gets its ancestors too.
            bytes += bytes_beside(listing.key, pool.ancestors(listing.key).filter(is_held), pool);
        }
        let lane = &mut self.lanes[usize::from(bytes > LIGHT_BYTES)];
        if !is_flood && lane.held.is_empty() && lane.budget.try_spend(bytes, now) {
            return Some(listing);
        }
        let wait_bytes = lane.ranking.join(listing.sat_per_kvb, bytes, now);
        lane.arrivals += 1;
        lane.by_age.push_back(listing.key);
        lane.insert(listing.key, Held { bytes, wait_bytes, arrival: lane.arrivals });
        None
    }

    /// Somebody has brought or offered a transaction. If that is held, it may move up.
    /// So a jammer gains nothing by being the first to bring a rescue.
    pub(super) fn vouch(&mut self, key: TxKey, (from, feerate): (Way, Magnitude)) {
        for lane in &mut self.lanes {
            let Some(&held) = lane.held.get(&key) else { continue };
            let voucher = (from, claimed_wait(feerate).map(|wait| wait * lane.speed));
            let wait_bytes = lane.ranking.vouch(voucher, held.bytes, held.wait_bytes);
            if wait_bytes < held.wait_bytes {
                lane.remove(key);
                lane.insert(key, Held { wait_bytes, ..held });
            }
        }
    }

    /// Appends the listings whose turn has come.
    pub(super) fn release(&mut self, pool: &Pool, now: Moment, due: &mut Vec<Listing>) {
        for at in 0..self.lanes.len() {
            self.lanes[at].tidy(pool);
            while let Some((key, is_oldest)) = self.lanes[at].next(now) {
                let Some(rank) = self.lanes[at].take(key) else { continue };
                let Some(listing) = Listing::of_any(key, pool) else { continue };
                // Held ancestors travel with it, so they go now and are paid for once. The light lane
                // takes on nothing heavy.
                let ancestors = pool.ancestors(key).filter_map(|ancestor| {
                    let own = self.lanes[..=at].iter_mut().find_map(|lane| lane.take(ancestor))?;
                    due.extend(Listing::of_any(ancestor, pool).map(|it| it.ranked(own.max(rank))));
                    Some(ancestor)
                });
                let bytes = listing.bytes() + bytes_beside(key, ancestors, pool);
                let lane = &mut self.lanes[at];
                lane.budget.spend(bytes, now);
                lane.owed_to_oldest += bytes.cast_signed() * if is_oldest { -2 } else { 1 };
                due.push(listing.ranked(rank));
            }
        }
    }

    pub(super) fn is_busy(&self) -> bool {
        self.lanes.iter().any(|lane| !lane.held.is_empty())
    }
}

/// The bytes of the chunks that `others` are in, each once, but for the chunk of `key`.
fn bytes_beside(key: TxKey, others: impl Iterator<Item = TxKey>, pool: &Pool) -> u64 {
    let mut seen = BTreeSet::new();
    let is_own = |chunk: &Chunk| chunk.keys().any(|mate| mate == key);
    let chunks = others.filter_map(|other| pool.chunk_of(other));
    let chunks = chunks.filter(|chunk| !is_own(chunk) && seen.insert(chunk.cursor()));
    chunks.map(|chunk| chunk.entries().map(|mate| u64::from(mate.tx.size())).sum::<u64>()).sum()
}

impl Lane {
    /// The pool bounds what waits, once those that have left it are cleared out.
    fn tidy(&mut self, pool: &Pool) {
        if self.held.len() > 2 * pool.len() {
            self.held.retain(|key, _| pool.tx(*key).is_some());
            self.line.retain(|(_, key)| pool.tx(*key).is_some());
        }
        if self.by_age.len() > 2 * self.held.len() {
            self.by_age.retain(|key| self.held.contains_key(key));
        }
    }

    /// Whose turn it is if the rate allows one, and whether that is for its age.
    fn next(&mut self, now: Moment) -> Option<(TxKey, bool)> {
        let &(_, best) = self.line.first().filter(|_| self.budget.solvent_at() <= now)?;
        let oldest = self.by_age.pop_front_if(|_| self.owed_to_oldest > 0);
        Some((oldest.unwrap_or(best), oldest.is_some()))
    }

    /// Stops holding a transaction, and returns its rank.
    fn take(&mut self, key: TxKey) -> Option<Magnitude> {
        self.remove(key).map(|held| rank(held.wait_bytes / self.speed))
    }

    fn place(&self, held: Held) -> SortKey {
        (Reverse(rank(held.wait_bytes / self.speed)), held.arrival)
    }

    fn insert(&mut self, key: TxKey, held: Held) {
        self.line.insert((self.place(held), key));
        self.held.insert(key, held);
    }

    fn remove(&mut self, key: TxKey) -> Option<Held> {
        let held = self.held.remove(&key)?;
        self.line.remove(&(self.place(held), key));
        Some(held)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use ferro_chain::wallet::{TxBuilder, Utxo};
    use ferro_chain::{AcceptAllVerifier, MemoryView};
    use ferro_pool::{Limits, Options};

    use super::*;

    #[test]
    fn heavy_junk_is_held_to_its_rate_and_delays_nothing_lighter() {
        let mut pool = Pool::new(Limits::default(), Arc::new(AcceptAllVerifier), 1);
        let mut pacer = Pacer::new(Moment::START);
        let mut offer = |pool: &mut Pool, shape: TxBuilder| {
            let tx = [shape.build()];
            pool.submit(&tx, &MemoryView::new(), Options::default()).unwrap();
            let listing = Listing::of(pool.key_of(&tx[0].txid()).unwrap(), pool).unwrap();
            (pacer.admit(listing, false, pool, Moment::START).is_some(), listing.key, tx[0].clone())
        };
        let coin = |coin| TxBuilder::new([Utxo::genesis(coin)]);
        let heavy = |at| coin(at).witness_pad(390_000).fee_sat(9_000_000);
        let junk: Vec<_> = (0..200).map(|at| offer(&mut pool, heavy(at))).collect();
        assert!(
            (35..=43).contains(&junk.iter().filter(|it| it.0).count()),
            "the burst goes at once"
        );

        assert!(offer(&mut pool, coin(500).fee_sat(200)).0, "a payment does not wait");
        let child = TxBuilder::new([Utxo::of(&junk[199].2, 0)]).fee_sat(200);
        assert!(!offer(&mut pool, child).0, "nor does it carry junk past the others");
        let (_, commitment, _) = offer(&mut pool, coin(501).pad(10_000).fee_sat(20_000));

        let mut due = Vec::new();
        for tick in 1..=50 {
            pacer.release(&pool, Moment::START + tick * Duration::from_millis(100), &mut due);
            assert_eq!(due[0].key, commitment);
        }
        let bytes: u64 = due.iter().map(|listing| listing.bytes()).sum();
        assert!(bytes.abs_diff(5 * HEAVY_RATE.0) < 800_000, "{bytes}");
    }

    #[test]
    fn a_held_chain_is_paid_for_once() {
        let mut pool = Pool::new(Limits::default(), Arc::new(AcceptAllVerifier), 1);
        let mut pacer = Pacer::new(Moment::START);
        // Together they are 12 MB, which is within the burst. Each with its ancestors, they are 126 MB.
        for mut coin in (0..60).map(Utxo::genesis) {
            for depth in 0..20 {
                let shape = TxBuilder::new([coin]).witness_pad(10_000);
                let tx = [shape.fee_sat(30_000 - 1_000 * depth).build()];
                pool.submit(&tx, &MemoryView::new(), Options::default()).unwrap();
                let listing = Listing::of(pool.key_of(&tx[0].txid()).unwrap(), &pool).unwrap();
                assert!(pacer.admit(listing, true, &pool, Moment::START).is_none());
                coin = Utxo::of(&tx[0], 0);
            }
        }
        let mut due = Vec::new();
        pacer.release(&pool, Moment::START, &mut due);
        assert_eq!(due.len(), pool.len());
    }

    #[test]
    fn a_grandchild_counts_the_heavy_parent_that_its_held_parent_pays_for() {
        let mut pool = Pool::new(Limits::default(), Arc::new(AcceptAllVerifier), 1);
        let mut pacer = Pacer::new(Moment::START);
        let parent = TxBuilder::new([Utxo::genesis(0)]).witness_pad(100_000).build();
        let child = TxBuilder::new([Utxo::of(&parent, 0)]).fee_sat(900_000).build();
        let grandchild = TxBuilder::new([Utxo::of(&child, 0)]).fee_sat(200).build();
        let txs = [parent, child, grandchild];
        pool.submit(&txs, &MemoryView::new(), Options::default()).unwrap();
        for (tx, is_flood) in txs[1..].iter().zip([true, false]) {
            let listing = Listing::of(pool.key_of(&tx.txid()).unwrap(), &pool).unwrap();
            assert!(pacer.admit(listing, is_flood, &pool, Moment::START).is_none());
        }
    }
}
