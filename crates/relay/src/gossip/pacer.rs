//! Bounds how many bytes a node offers each second, which bounds free relay.
//!
//! Junk whose fee will never be paid looks like any other traffic, and can name any feerate. So it
//! cannot be priced away, and feerate alone must not decide who waits. Nor must size alone, or the cheapest
//! junk could hold up whatever is heavier. Each lane here carries far more than blocks could ever confirm.
//! Beyond that rate, half of it goes to the best feerates, and the packages that wait share the other half
//! equally by bytes. To hold a rescue, junk must both outbid it and be no heavier. A version that is
//! replaced meanwhile is never sent.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ferro_pool::{Pool, TxKey};

use super::listing::Listing;
use crate::Moment;
use crate::budget::Budget;

/// Payments and nearly all rescues are at most this large, and never wait behind anything larger.
const LIGHT_BYTES: u64 = 2 << 10;
/// What each lane offers in a second, and at once. The light one is as fast as a core can admit
/// payments. The heavy one is twice what ample blocks could confirm if they held only witnesses.
const LIGHT_RATE: (u64, u64) = (20 << 20, 32 << 20);
const HEAVY_RATE: (u64, u64) = (4 << 20, 16 << 20);

pub(super) struct Pacer {
    /// The light lane, and the heavy one.
    lanes: [Lane; 2],
    /// The bytes of each package that waits.
    held: BTreeMap<TxKey, u64>,
}

type Place = (u64, TxKey);

struct Lane {
    budget: Budget,
    /// What waits, by the value of `served` at which it will have had its share, with its feerate.
    queue: BTreeMap<Place, u64>,
    /// The same, best feerate first.
    by_feerate: BTreeSet<(Reverse<u64>, Place)>,
    /// How many more bytes have gone by share than by feerate.
    lead_bytes: i64,
    /// The bytes that a package which had always been waiting would have been given by now.
    served: u64,
}

impl Pacer {
    pub(super) fn new(now: Moment) -> Self {
        let lane = |(per_second, burst)| Lane {
            budget: Budget::new(per_second, burst, now),
            queue: BTreeMap::new(),
            by_feerate: BTreeSet::new(),
            lead_bytes: 0,
            served: 0,
        };
        Self { lanes: [LIGHT_RATE, HEAVY_RATE].map(lane), held: BTreeMap::new() }
    }

    /// Returns a new listing if it may be offered now, and otherwise keeps it.
    pub(super) fn admit(&mut self, listing: Listing, pool: &Pool, now: Moment) -> Option<Listing> {
        let mut bytes = listing.bytes();
        if !self.held.is_empty() {
            if self.held.contains_key(&listing.key) {
                return None;
            }
            // Whoever fetches a child gets its ancestors too.
            bytes += pool.ancestors(listing.key).filter_map(|key| self.held.get(&key)).sum::<u64>();
        }
        let lane = &mut self.lanes[usize::from(bytes > LIGHT_BYTES)];
        if lane.queue.is_empty() && lane.budget.try_spend(bytes, now) {
            return Some(listing);
        }
        let place = (lane.served + bytes, listing.key);
        lane.queue.insert(place, listing.sat_per_kvb);
        lane.by_feerate.insert((Reverse(listing.sat_per_kvb), place));
        self.held.insert(listing.key, listing.bytes());
        None
    }

    /// Appends the listings whose turn has come.
    pub(super) fn release(&mut self, pool: &Pool, now: Moment, due: &mut Vec<Listing>) {
        // The pool bounds what waits, once those that have left it are cleared out.
        if self.held.len() > 2 * pool.len() {
            self.held.retain(|key, _| pool.tx(*key).is_some());
            for lane in &mut self.lanes {
                lane.queue.retain(|(_, key), _| self.held.contains_key(key));
                lane.by_feerate.retain(|(_, (_, key))| self.held.contains_key(key));
            }
        }
        for lane in &mut self.lanes {
            while lane.budget.solvent_at() <= now
                && let Some((turn, key)) = lane.take_next()
            {
                let bytes = self.held.remove(&key).expect("all that is in a lane is held");
                let listing =
                    Listing::of(key, pool).or_else(|| Listing::without_descendants(key, pool));
                let Some(listing) = listing else { continue };
                if lane.lead_bytes > 0 {
                    lane.lead_bytes -= bytes.cast_signed();
                } else {
                    lane.lead_bytes += bytes.cast_signed();
                    lane.served = turn;
                }
                lane.budget.spend(bytes, now);
                due.push(listing);
            }
        }
    }

    pub(super) fn is_busy(&self) -> bool {
        !self.held.is_empty()
    }
}

impl Lane {
    fn take_next(&mut self) -> Option<Place> {
        let place = if self.lead_bytes > 0 {
            self.by_feerate.first()?.1
        } else {
            *self.queue.keys().next()?
        };
        let sat_per_kvb = self.queue.remove(&place)?;
        self.by_feerate.remove(&(Reverse(sat_per_kvb), place));
        Some(place)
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
            (pacer.admit(listing, pool, Moment::START).is_some(), listing.key, tx[0].clone())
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
}
