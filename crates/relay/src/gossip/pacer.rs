//! Bounds how many bytes a node offers each second, which bounds free relay.
//!
//! Junk whose fee will never be paid looks like any other traffic, and can name any feerate and size. So
//! neither may decide alone who waits. Each lane here carries far more than blocks could ever confirm.
//! Beyond that rate, three orders get a third of it each: equal shares for the packages that wait, equal
//! shares for the links that they came by, and best feerate first. To hold a rescue, junk must be no heavier,
//! come by the same link, and outbid it. A version that is replaced meanwhile is never sent.

use std::collections::{BTreeMap, BTreeSet};

use ferro_pool::{Pool, TxKey};

use super::listing::Listing;
use super::slots::{Slot, SlotSet};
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
}

/// The orders in which a lane is served.
const BY_PACKAGE: usize = 0;
const BY_LINK: usize = 1;
const BY_FEERATE: usize = 2;

/// The link that a package came by, if any.
type Source = Option<Slot>;

struct Lane {
    budget: Budget,
    held: BTreeMap<TxKey, Held>,
    /// What is held, by its rank in each order.
    orders: [BTreeSet<(u64, TxKey)>; 3],
    /// The bytes that have gone in each order.
    sent_bytes: [u64; 3],
    /// The bytes that a package, and a link, would have been given by now if it had always been waiting.
    /// A rank in those orders is the value here at which the package will have had its share.
    served: [u64; 2],
    /// How many packages of each source are held, and the rank by link of its last.
    sources: BTreeMap<Source, (usize, u64)>,
}

struct Held {
    bytes: u64,
    source: Source,
    ranks: [u64; 3],
}

impl Pacer {
    pub(super) fn new(now: Moment) -> Self {
        let lane = |(per_second, burst)| Lane {
            budget: Budget::new(per_second, burst, now),
            held: BTreeMap::new(),
            orders: Default::default(),
            sent_bytes: [0; 3],
            served: [0; 2],
            sources: BTreeMap::new(),
        };
        Self { lanes: [LIGHT_RATE, HEAVY_RATE].map(lane) }
    }

    /// Returns a new listing if it may be offered now. Otherwise it is kept, and counted against the least
    /// busy of its `holders`, so a jammer gains nothing by offering a rescue too.
    pub(super) fn admit(
        &mut self,
        listing: Listing,
        holders: impl FnOnce() -> SlotSet,
        pool: &Pool,
        now: Moment,
    ) -> Option<Listing> {
        let mut bytes = listing.bytes();
        if self.is_busy() {
            let held = |key| self.lanes.iter().find_map(|lane| Some(lane.held.get(&key)?.bytes));
            if held(listing.key).is_some() {
                return None;
            }
            // Whoever fetches a child gets its ancestors too.
            bytes += pool.ancestors(listing.key).filter_map(held).sum::<u64>();
        }
        let lane = &mut self.lanes[usize::from(bytes > LIGHT_BYTES)];
        if lane.held.is_empty() && lane.budget.try_spend(bytes, now) {
            return Some(listing);
        }
        lane.insert(listing, bytes, holders());
        None
    }

    /// Appends the listings whose turn has come.
    pub(super) fn release(&mut self, pool: &Pool, now: Moment, due: &mut Vec<Listing>) {
        for lane in &mut self.lanes {
            // The pool bounds what waits, once those that have left it are cleared out.
            if lane.held.len() > 2 * pool.len() {
                let gone: Vec<_> =
                    lane.held.keys().copied().filter(|key| pool.tx(*key).is_none()).collect();
                for key in gone {
                    lane.remove(key);
                }
            }
            while lane.budget.solvent_at() <= now
                && let Some(order) = (0..3).min_by_key(|order| lane.sent_bytes[*order])
                && let Some(&(rank, key)) = lane.orders[order].first()
            {
                let sources = lane.sources.len() as u64;
                let bytes = lane.remove(key);
                let listing =
                    Listing::of(key, pool).or_else(|| Listing::without_descendants(key, pool));
                let Some(listing) = listing else { continue };
                match order {
                    BY_FEERATE => {}
                    BY_PACKAGE => lane.served[order] = rank,
                    // If this jumped to the rank, a newcomer would wait for every heavy package there.
                    _ => {
                        let served = lane.served[order];
                        lane.served[order] = rank.clamp(served, served + bytes.div_ceil(sources));
                    }
                }
                lane.sent_bytes[order] += bytes;
                lane.budget.spend(bytes, now);
                due.push(listing);
            }
        }
    }

    pub(super) fn is_busy(&self) -> bool {
        self.lanes.iter().any(|lane| !lane.held.is_empty())
    }
}

impl Lane {
    /// Holds a listing that weighs `bytes` with its held ancestors.
    fn insert(&mut self, listing: Listing, bytes: u64, holders: SlotSet) {
        let source =
            holders.iter().min_by_key(|slot| self.sources.get(&Some(*slot)).map(|it| it.1));
        let (count, last) = self.sources.entry(source).or_default();
        *count += 1;
        *last = self.served[BY_LINK].max(*last) + bytes;
        let ranks = [self.served[BY_PACKAGE] + bytes, *last, u64::MAX - listing.sat_per_kvb];
        for (order, rank) in self.orders.iter_mut().zip(ranks) {
            order.insert((rank, listing.key));
        }
        self.held.insert(listing.key, Held { bytes: listing.bytes(), source, ranks });
    }

    /// Returns the package's bytes.
    fn remove(&mut self, key: TxKey) -> u64 {
        let Held { bytes, source, ranks } =
            self.held.remove(&key).expect("all in an order is held");
        for (order, rank) in self.orders.iter_mut().zip(ranks) {
            order.remove(&(rank, key));
        }
        let (count, _) = self.sources.get_mut(&source).expect("all that is held is counted");
        *count -= 1;
        if *count == 0 {
            self.sources.remove(&source);
        }
        bytes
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
            (
                pacer.admit(listing, SlotSet::default, pool, Moment::START).is_some(),
                listing.key,
                tx[0].clone(),
            )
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
