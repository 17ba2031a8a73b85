//! Bounds how many bytes a node offers each second, which bounds free relay.
//!
//! Each lane here carries far more than blocks could ever confirm. Beyond that rate offers wait, and go
//! in the order of the [`Ranker`].
//!
//! It is offers that wait, and never answers, because those go in order and would hold up all that was
//! asked for after them. A version that is replaced meanwhile is never sent.

use ferro_pool::{Pool, TxKey};
use ferro_wire::Moment;
use ferro_wire::gossip::Magnitude;

use super::line::Line;
use super::listing::Listing;
use super::packing::{LIGHT_BYTES, bytes_at, lineage};
use super::ranking::{Ranker, Way, claimed_wait, rank};
use crate::budget::Budget;

/// What each lane offers in a second, and at once. The light one is as fast as a core can admit
/// payments. The heavy one is twice what ample blocks could confirm if they held only witnesses.
const LIGHT_RATE: (u64, u64) = (40 << 20, 32 << 20);
const HEAVY_RATE: (u64, u64) = (4 << 20, 16 << 20);
/// A heavy byte counts as this many light ones, in a rank and toward a flood.
pub(super) const LIGHT_SPEED: u64 = 5;

/// Each pair is for the light and then the heavy.
pub(super) struct Pacer {
    budgets: [Budget; 2],
    lines: [Line<Standing>; 2],
    rankers: [Ranker; 2],
    /// What has been ranked at this tick. It joins a line only if it cannot all go at once.
    fresh: Vec<(Listing, Standing)>,
    fresh_bytes: [u64; 2],
}

/// What a rank is made from.
#[derive(Clone, Copy)]
struct Standing {
    /// With all its ancestors, since a peer may lack them.
    bytes: u64,
    wait_bytes: u64,
    favour: u64,
}

impl Standing {
    fn speed(self) -> u64 {
        [LIGHT_SPEED, 1][lane(self.bytes)]
    }

    fn rank(self) -> Magnitude {
        rank((self.wait_bytes / self.speed()).div_ceil(self.favour))
    }
}

impl Pacer {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            budgets: [LIGHT_RATE, HEAVY_RATE].map(|(rate, burst)| Budget::new(rate, burst, now)),
            lines: Default::default(),
            rankers: [now; 2].map(Ranker::new),
            fresh: Vec::new(),
            fresh_bytes: [0; 2],
        }
    }

    /// Returns a new listing if it may be offered as it is. Otherwise it is ranked, and kept.
    pub(super) fn admit(
        &mut self,
        listing: Listing,
        needs_rank: bool,
        pool: &Pool,
        now: Moment,
    ) -> Option<Listing> {
        let at = lane(listing.bytes());
        let has_ancestors = || pool.ancestors(listing.key).next().is_some();
        let is_first = self.lines[at].is_empty() && self.fresh_bytes[at] == 0;
        let may_go = !needs_rank && is_first && !(self.is_busy() && has_ancestors());
        if may_go && self.budgets[at].try_spend(listing.bytes(), now) {
            return Some(listing);
        }
        let bytes = if has_ancestors() {
            bytes_at(lineage(listing.key, pool), pool)
        } else {
            listing.bytes()
        };
        if !self.holds(listing.key) {
            let ranker = &mut self.rankers[lane(bytes)];
            let wait_bytes = ranker.join(listing.sat_per_kvb, bytes, now);
            // Heavy junk could use a favour to fill its lane ahead of a rescue. Light junk would need far more.
            let favour = if lane(bytes) == 0 { ranker.favour(listing.sat_per_kvb) } else { 1 };
            self.fresh_bytes[at] += listing.bytes();
            self.fresh.push((listing, Standing { bytes, wait_bytes, favour }));
        }
        None
    }

    /// Each of these has been brought or offered one way. If it is waiting, it may move up.
    /// So a jammer gains nothing by being the first to bring a rescue.
    pub(super) fn vouch(&mut self, vouchers: impl Iterator<Item = (TxKey, Way, Magnitude)>) {
        let mut index: Vec<_> = self.fresh.iter().map(|it| it.0.key).zip(0..).collect();
        index.sort_unstable();
        for (key, from, feerate) in vouchers {
            let mut vouch = |standing: Standing| {
                let claim = claimed_wait(feerate).map(|wait| wait * standing.speed());
                let Standing { bytes, wait_bytes, .. } = standing;
                let wait_bytes = self.rankers[lane(bytes)].vouch((from, claim), bytes, wait_bytes);
                Standing { wait_bytes, ..standing }
            };
            if let Ok(found) = index.binary_search_by_key(&key, |it| it.0) {
                let (_, standing) = &mut self.fresh[index[found].1];
                *standing = vouch(*standing);
            }
            for line in &mut self.lines {
                if let Some(standing) = line.get(key).map(|(_, standing)| vouch(*standing)) {
                    line.insert(key, standing.rank(), standing);
                }
            }
        }
    }

    /// Appends the listings whose turn has come.
    pub(super) fn release(&mut self, pool: &Pool, now: Moment, due: &mut Vec<Listing>) {
        self.place_fresh(pool, now, due);
        for at in 0..self.lines.len() {
            // The pool bounds what waits, once those that have left it are cleared out.
            if self.lines[at].len() > 2 * pool.len() {
                self.lines[at].retain(|key| pool.tx(key).is_some());
            }
            while self.budgets[at].solvent_at() <= now
                && let Some((key, is_oldest)) = self.lines[at].next()
            {
                let Some((rank, standing)) = self.lines[at].remove(key) else { continue };
                let Some(listing) = Listing::of_any(key, pool) else { continue };
                // Held ancestors travel with it, so they go now and are paid for once. The light lane
                // takes on nothing heavy.
                let mut bytes = listing.bytes();
                for ancestor in pool.ancestors(key) {
                    let lines = &mut self.lines[..=at];
                    let Some((own, _)) = lines.iter_mut().find_map(|it| it.remove(ancestor)) else {
                        continue;
                    };
                    due.extend(Listing::of_any(ancestor, pool).map(|it| it.ranked(own.max(rank))));
                    bytes = standing.bytes;
                }
                self.budgets[at].spend(bytes, now);
                self.lines[at].note_turn(bytes, is_oldest);
                due.push(listing.ranked(rank));
            }
        }
    }

    pub(super) fn is_busy(&self) -> bool {
        !self.fresh.is_empty() || self.lines.iter().any(|line| !line.is_empty())
    }

    /// Lets this tick's listings go if their lane has room for them all, and otherwise puts them in line.
    fn place_fresh(&mut self, pool: &Pool, now: Moment, due: &mut Vec<Listing>) {
        let wanted = std::mem::take(&mut self.fresh_bytes);
        let is_clear =
            [0, 1].map(|at| self.lines[at].is_empty() && wanted[at] <= self.budgets[at].left(now));
        for (listing, standing) in std::mem::take(&mut self.fresh) {
            // Whoever fetches a child gets its held ancestors too.
            let follows = standing.bytes > listing.bytes()
                && pool.ancestors(listing.key).any(|key| self.holds(key));
            let bytes = if follows { standing.bytes } else { listing.bytes() };
            if is_clear[lane(bytes)] && !follows {
                self.budgets[lane(bytes)].spend(bytes, now);
                due.push(listing.ranked(standing.rank()));
            } else if !self.holds(listing.key) {
                self.lines[lane(bytes)].insert(listing.key, standing.rank(), standing);
            }
        }
    }

    fn holds(&self, key: TxKey) -> bool {
        self.lines.iter().any(|line| line.get(key).is_some())
    }
}

fn lane(bytes: u64) -> usize {
    (bytes > LIGHT_BYTES).into()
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
