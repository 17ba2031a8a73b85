//! From the pool's changes to announcements.

use std::cmp::Reverse;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_pool::{AddCause, Change, Chunk, Pool, RemoveCause, TxKey};

use super::id::{Fingerprint, prefix_of, sat_per_kvb};
use super::inventory::{Confirmed, Grounds};
use super::neighbour::{Slot, SlotSet};
use super::{Context, Gossip, GossipMessage, MAX_ITEMS, Magnitude, Offer, Salt};
use crate::Moment;

/// The most offers in one tick. A longer backlog keeps its cheaper part for later.
pub(super) const OFFERS_PER_TICK: usize = 65_536;

/// By this long after a block, nearly all neighbours have it too.
const TIP_SPREADS: Duration = Duration::from_secs(2);
/// A block lowers every floor. What is under a neighbour's stays in the backlog until then, by when
/// even a slow one has said what its floor has fallen to.
const FLOORS_SETTLE: Duration = Duration::from_secs(6);

/// An [`Offer`] before it is salted for a link.
#[derive(Clone, Copy)]
pub(super) struct Listing {
    key: TxKey,
    fingerprint: Fingerprint,
    pub(super) sat_per_kvb: u64,
    feerate: Magnitude,
    size: Magnitude,
}

impl Listing {
    /// Lists a pooled transaction, unless its chunk may not be relayed or it has a child in that
    /// chunk. Whoever holds the child holds the parent too, so one offer does for both.
    pub(super) fn of(key: TxKey, pool: &Pool) -> Option<Self> {
        let (tx, feerate) = (pool.tx(key)?, pool.chunk_feerate(key)?);
        if feerate.cmp_rate(pool.limits().min_relay_feerate()).is_lt() {
            return None;
        }
        let mut bytes = u64::from(tx.size());
        if feerate.size != tx.vsize() {
            let chunk: Vec<&Tx> = pool.chunk_of(key)?.entries().map(|entry| entry.tx).collect();
            if chunk.iter().flat_map(|mate| mate.outpoints()).any(|spent| spent.txid == tx.txid()) {
                return None;
            }
            bytes = chunk.iter().map(|mate| u64::from(mate.size())).sum();
        }
        let sat_per_kvb = sat_per_kvb(feerate);
        let (feerate, size) = (Magnitude::of(sat_per_kvb), Magnitude::of(bytes));
        Some(Self { key, fingerprint: Fingerprint::of(tx), sat_per_kvb, feerate, size })
    }

    pub(super) fn offer(&self, salt: Salt) -> Offer {
        Offer { id: salt.shorten(self.fingerprint), feerate: self.feerate, size: self.size }
    }
}

/// A pooled transaction that some neighbours have yet to hear of.
pub(super) struct Unannounced {
    key: TxKey,
    to: SlotSet,
}

/// A listing of this tick, and who is to hear of it.
struct Announcement {
    listing: Listing,
    audience: SlotSet,
    again: bool,
}

impl Gossip {
    /// Warms the cache for following changes to these transactions.
    pub fn prefetch_changes<'a>(&self, txs: impl Iterator<Item = &'a Tx>) {
        self.inventory.prefetch_pooled(txs.map(|tx| prefix_of(tx.txid())));
    }

    /// Follows one change of the pool, whatever caused it.
    pub fn handle_pool_change(&mut self, change: &Change, now: Moment) {
        match *change {
            Change::Added { key, ref tx, cause } => {
                let fingerprint = Fingerprint::of(tx);
                self.inventory.insert_pooled(fingerprint.prefix, key);
                self.parking.wake(fingerprint.prefix);
                // Whoever saw the old branch has its transactions already.
                if cause == AddCause::Returned {
                    self.inventory.confirmed = Confirmed::default();
                } else {
                    let again =
                        cause == AddCause::Restored || self.inventory.was_refused(fingerprint);
                    self.queue_offer(key, fingerprint, again, now);
                }
            }
            Change::Removed { key, ref tx, cause } => {
                let fingerprint = Fingerprint::of(tx);
                self.inventory.remove_pooled(fingerprint.prefix, key);
                if cause == RemoveCause::Confirmed {
                    self.inventory.confirmed.insert(fingerprint);
                } else {
                    self.parking.wake(fingerprint.prefix);
                    if cause == RemoveCause::Replaced {
                        self.inventory.refuse(fingerprint, Grounds::Replaced);
                    }
                }
            }
        }
    }

    /// Offers a pooled transaction's chunk to every neighbour once more.
    pub fn reoffer(&mut self, key: TxKey, pool: &Pool, now: Moment) {
        for key in pool.chunk_of(key).iter().flat_map(Chunk::keys) {
            if let Some(fingerprint) = pool.tx(key).map(Fingerprint::of) {
                self.queue_offer(key, fingerprint, true, now);
            }
        }
    }

    /// As [`reoffer`](Self::reoffer), once the neighbours have had time to reach our new tip. Until
    /// then they may have these in a block that we have undone, and would download them again.
    pub fn remind(&mut self, keys: impl Iterator<Item = TxKey>) {
        self.reminders.extend(keys);
    }

    /// Whether offers of what the latest block took from our pool will be recognized for a while
    /// yet, so that a pool which is a block behind can be compared with ours.
    pub(super) fn knows_what_tip_confirmed(&self, now: Moment) -> bool {
        now + Duration::from_secs(1) < self.tip_changed + FLOORS_SETTLE
    }

    fn queue_offer(&mut self, key: TxKey, fingerprint: Fingerprint, again: bool, now: Moment) {
        let recent = self.inventory.recent.touch(fingerprint);
        if again {
            recent.again = true;
            recent.known = SlotSet::default();
        }
        self.backlog.push(Unannounced { key, to: self.neighbours.present() });
        self.wake_at_next_tick(now);
    }

    /// Sends each neighbour the part of the backlog that it does not know of, best first.
    pub(super) fn announce(&mut self, cx: &mut Context<'_>) {
        if cx.clock.now >= self.tip_changed + TIP_SPREADS {
            for key in std::mem::take(&mut self.reminders) {
                self.reoffer(key, cx.pool, cx.clock.now);
            }
        }
        let present = self.neighbours.present();
        cx.pool.prefetch_entries(self.backlog.iter().map(|entry| entry.key));
        let list =
            |entry: Unannounced| Some((Listing::of(entry.key, cx.pool)?, entry.to & present));
        let mut listings: Vec<_> = self.backlog.drain(..).filter_map(list).collect();
        listings.sort_by_key(|(listing, _)| Reverse(listing.sat_per_kvb));

        let mut floors: Vec<(u64, Slot)> =
            present.iter().map(|slot| (self.neighbours[slot].floor_sat_per_kvb, slot)).collect();
        floors.sort_unstable();
        let floors_are_falling = cx.clock.now < self.tip_changed + FLOORS_SETTLE;
        if !floors_are_falling {
            self.inventory.confirmed = Confirmed::default();
        }
        let mut interested = present;
        let mut announcements = Vec::with_capacity(listings.len());
        for (listing, mut to) in listings {
            while let Some((_, slot)) = floors.pop_if(|(floor, _)| *floor > listing.sat_per_kvb) {
                interested.remove(slot);
            }
            if announcements.len() < OFFERS_PER_TICK {
                let (announcement, known) = self.choose_audience(listing, to & interested, cx.pool);
                announcements.extend((!announcement.audience.is_empty()).then_some(announcement));
                to = to.without(known | if floors_are_falling { interested } else { present });
            }
            self.backlog.extend((!to.is_empty()).then_some(Unannounced { key: listing.key, to }));
        }
        for slot in present.iter() {
            self.announce_floor(slot, cx);
            for again in [false, true] {
                self.send_offers(slot, again, &announcements, cx);
            }
        }
    }

    /// Marks a listing as known to all who are `interested`, and with it any ancestor that has not
    /// been offered to them: that rides along when the listing is fetched. Also says who now knows.
    fn choose_audience(
        &mut self,
        listing: Listing,
        interested: SlotSet,
        pool: &Pool,
    ) -> (Announcement, SlotSet) {
        let recent = self.inventory.recent.touch(listing.fingerprint);
        let (audience, again) = (interested.without(recent.known), recent.again);
        recent.known |= interested;
        let known = recent.known;
        for tx in pool.ancestors(listing.key).filter_map(|key| pool.tx(key)) {
            if let Some(ancestor) = self.inventory.recent.find(Fingerprint::of(tx)) {
                let riding_to = audience.without(ancestor.known);
                if !riding_to.is_empty() {
                    ancestor.rides_with = listing.fingerprint.prefix;
                    ancestor.rides_to |= riding_to;
                }
                ancestor.known |= known;
            }
        }
        (Announcement { listing, audience, again }, known)
    }

    fn send_offers(&mut self, slot: Slot, again: bool, all: &[Announcement], cx: &mut Context<'_>) {
        let neighbour = &mut self.neighbours[slot];
        let mut offers = (all.iter())
            .filter(|each| each.again == again && each.audience.contains(slot))
            .map(|each| each.listing.offer(neighbour.our_salt))
            .peekable();
        if offers.peek().is_some() {
            neighbour.serving.refund(std::mem::take(&mut neighbour.offered_bytes));
        }
        while offers.peek().is_some() {
            let offers: Vec<Offer> = offers.by_ref().take(MAX_ITEMS).collect();
            // Sizes are rounded down, and fetching what we offer must never put a peer in debt.
            neighbour.offered_bytes += offers.iter().map(|it| it.size.value() * 9 / 8).sum::<u64>();
            cx.outbox.send(neighbour.link, GossipMessage::Announce { again, offers });
        }
    }

    pub(super) fn announce_floor(&mut self, slot: Slot, cx: &mut Context<'_>) {
        let (neighbour, sat_per_kvb) = (&mut self.neighbours[slot], sat_per_kvb(cx.pool.floor()));
        let told = neighbour.our_floor_sat_per_kvb;
        // A full pool's floor creeps up with every eviction, which is not worth a message each.
        if !(told..=told + told / 64).contains(&sat_per_kvb) {
            neighbour.our_floor_sat_per_kvb = sat_per_kvb;
            cx.outbox.send(neighbour.link, GossipMessage::Floor { sat_per_kvb });
        }
    }
}
