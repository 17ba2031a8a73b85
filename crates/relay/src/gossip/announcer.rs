//! The announcer: from the pool's changes to offers, once a tick and best first.
//!
//! There is one backlog for all neighbours. It holds references, so a version that is replaced
//! before the tick is never mentioned.
//!
//! An attacker can feed a node junk that seems to pay well, that its neighbours refuse, and that is
//! more than a link can carry. During such a flood the pacer ranks every offer. This node's own transactions
//! are also put first, though only for peers that it chose and for builders, since that shows which they are.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ferro_chain::{Tx, Txid};
use ferro_pool::{AddCause, Change, Chunk, Pool, RemoveCause, TxKey};
use ferro_wire::gossip::{GossipMessage, MAX_ITEMS, Magnitude, sat_per_kvb};
use ferro_wire::{Fingerprint, Moment, prefix_of};

use super::context::{Common, Context};
use super::inventory::{Inventory, TIP_SETTLES, find_pooled};
use super::listing::Listing;
use super::pacer::{LIGHT_SPEED, Pacer};
use super::packing::{LIGHT_BYTES, bytes_at, has_child_in_chunk, lineage_and_chunk};
use super::ranking::Way;
use super::requests::{DIGEST_BYTES, REQUEST_BYTES};
use super::slots::{PeerSlot, PeerSlotSet, PerPeer};
use crate::budget::Budget;

/// One turn makes this many offers, to all neighbours together. The rest of a tick's follow at once.
const OFFERS_PER_TURN: usize = 32_768;
/// It takes at most this many listings.
const LISTINGS_PER_TURN: usize = 2 * MAX_ITEMS;
/// By this long after a block, nearly all neighbours have it too.
const TIP_SPREADS: Duration = Duration::from_secs(2);
/// How long a local transaction is remembered as ours, and how many are. It may take that long to
/// reach the disk, and only then enters the pool.
const OWN: (Duration, usize) = (Duration::from_secs(2), 1_024);
/// What the pool must accept to count as a flood, each second and at once. It is what the longest link
/// can carry, and more than the bursts of peak traffic.
const FLOOD_BYTES: (u64, u64) = (5 << 20, 2 << 20);
/// A flood is over at most this long after it has stopped and the pacer is empty.
const FLOOD_LINGERS: Duration = Duration::from_secs(8);
/// A full pool's floor does not rise for what it refuses. Once a relay has fetched this much of that, it names
/// its real price, or it would fetch all of a builder's larger pool after each block.
const ROOMLESS_BYTES: u64 = 4 << 20;
/// The heavy relatives that are offered again, each second and at once. Whoever lifts them has not paid for that.
const LIFTED_BYTES: (u64, u64) = (256 << 10, 1 << 20);
/// The questions that can follow a fetch, if the transaction has ancestors.
const FURTHER_QUESTIONS: u64 = 2;

pub(super) struct Announcer {
    is_builder: bool,
    /// What the pool has accepted since the last tick.
    backlog: Vec<TxKey>,
    pacer: Pacer,
    /// What the pacer has let go and is yet to be sent, with who is to hear of it. The best is last.
    due: Vec<(Listing, PeerSlotSet)>,
    /// Offers that were held back because they were under some neighbours' floors, with those
    /// neighbours. A block has just come, so those floors are about to fall.
    under_floors: Vec<(Listing, PeerSlotSet)>,
    /// Parents that were offered only through a child, which has been displaced since.
    stranded: Vec<Txid>,
    /// What is to be offered again on this tip. Each block starts the list afresh.
    reminders: Vec<TxKey>,
    /// Our floor, as each neighbour was last told it.
    told_floors: PerPeer<u64>,
    /// Detects floods. It is in debt while the pool accepts more than links can carry, and until
    /// the neighbours have had time to catch up.
    calm: Budget,
    /// What the backlog is to cost it, but for questions about relatives.
    fresh_bytes: u64,
    lifting: Budget,
    /// What local wallets have just submitted, and when.
    own: VecDeque<(Txid, Moment)>,
}

/// A listing of this tick, and who is to hear of it.
struct Announcement {
    listing: Listing,
    audience: PeerSlotSet,
    again: bool,
    has_ancestors: bool,
}

impl Announcer {
    pub(super) fn new(is_builder: bool, now: Moment) -> Self {
        Self {
            is_builder,
            backlog: Vec::new(),
            pacer: Pacer::new(now),
            due: Vec::new(),
            under_floors: Vec::new(),
            stranded: Vec::new(),
            reminders: Vec::new(),
            own: VecDeque::new(),
            told_floors: PerPeer::default(),
            calm: Budget::new(FLOOD_BYTES.0, FLOOD_BYTES.1, now),
            fresh_bytes: 0,
            lifting: Budget::new(LIFTED_BYTES.0, LIFTED_BYTES.1, now),
        }
    }

    pub(super) fn add_peer(&mut self, slot: PeerSlot, common: &Common, cx: &mut Context<'_>) {
        self.told_floors.insert(slot, 0);
        self.tell_floor(slot, common, cx);
    }

    pub(super) fn remove_peer(&mut self, slot: PeerSlot) {
        self.told_floors.remove(slot);
    }

    pub(super) fn is_busy(&self) -> bool {
        !self.backlog.is_empty()
            || self.pacer.is_busy()
            || !self.under_floors.is_empty()
            || !self.stranded.is_empty()
    }

    pub(super) fn handle_pool_change(&mut self, change: &Change, inventory: &mut Inventory) {
        match *change {
            // Whoever saw the old branch has its transactions already, and nobody paid to relay a swap.
            Change::Added { cause: AddCause::Returned | AddCause::Unpaid, .. }
            | Change::Removed { cause: RemoveCause::Confirmed, .. } => {}
            Change::Added { ref tx, .. } if inventory.quiet.contains(&Fingerprint::of(tx)) => {}
            Change::Added { key, ref tx, cause } => {
                let again =
                    cause == AddCause::Restored || inventory.refusals.contains(Fingerprint::of(tx));
                self.fresh_bytes += flood_bytes(tx.size().into());
                self.queue(key, tx, again, inventory);
            }
            Change::Removed { ref tx, .. } => {
                let parents = tx.outpoints().map(|outpoint| outpoint.txid);
                let has_rider = |txid: &Txid| inventory.recent.has_rider(prefix_of(*txid));
                self.stranded.extend(parents.filter(has_rider));
            }
        }
    }

    pub(super) fn handle_tip_change(&mut self) {
        self.reminders.clear();
    }

    /// Tells the neighbours our floor, if it has changed.
    pub(super) fn tell_floors(&mut self, common: &Common, cx: &mut Context<'_>) {
        self.told_floors.slots().iter().for_each(|slot| self.tell_floor(slot, common, cx));
    }

    /// Offers a pooled transaction's chunk to every neighbour once more.
    pub(super) fn reoffer(&mut self, key: TxKey, pool: &Pool, inventory: &mut Inventory) {
        for entry in pool.chunk_of(key).iter().flat_map(Chunk::entries) {
            self.queue(entry.key, entry.tx, true, inventory);
        }
    }

    pub(super) fn note_own(&mut self, txid: Txid, now: Moment) {
        self.own.drain(..usize::from(self.own.len() == OWN.1));
        self.own.push_back((txid, now));
    }

    /// As [`reoffer`](Self::reoffer), once the neighbours have had time to reach our new tip.
    pub(super) fn remind(&mut self, keys: impl Iterator<Item = TxKey>) {
        self.reminders.extend(keys);
    }

    /// Makes the backlog due, as far as the pacer allows. It is ranked during a flood, and if serving
    /// `needs_ranks`. Returns what questions about its relatives can come to, in bytes.
    pub(super) fn tick(
        &mut self,
        needs_ranks: bool,
        common: &mut Common,
        cx: &mut Context<'_>,
    ) -> u64 {
        if common.inventory.tip_age(cx.clock.now) >= TIP_SPREADS {
            for key in std::mem::take(&mut self.reminders) {
                self.reoffer(key, cx.pool, &mut common.inventory);
            }
        }
        self.tell_floors(common, cx);
        let everyone = self.told_floors.slots();
        let (pool, now) = (&*cx.pool, cx.clock.now);
        pool.prefetch_entries(self.backlog.iter().copied());
        reveal(common, pool, now);
        let is_hidden = |key: &mut TxKey| {
            let hidden = &common.inventory.hidden;
            !hidden.is_empty()
                && pool.tx(*key).is_some_and(|tx| hidden.contains_key(&Fingerprint::of(tx)))
        };
        let mut hidden = Vec::from_iter(self.backlog.extract_if(.., is_hidden));
        let mut lifted = lifted(&self.backlog, common, pool);
        lifted.retain(|it| it.bytes() <= LIGHT_BYTES || self.lifting.try_spend(it.bytes(), now));
        self.backlog.extend(lifted.iter().map(|it| it.key));
        let fresh: Vec<_> = self.backlog.iter().filter_map(|key| Listing::of(*key, pool)).collect();
        let questions_bytes = fresh.iter().map(|it| questions_bytes(it.key, pool)).sum();
        let bytes = std::mem::take(&mut self.fresh_bytes) + questions_bytes;
        self.calm.spend(if self.calm.debt() < FLOOD_LINGERS { bytes } else { 0 }, now);
        common.is_flood = !self.calm.debt().is_zero() || self.pacer.is_busy();
        let listings = self.pace((fresh, needs_ranks || common.is_flood), common, pool, now);
        self.backlog.append(&mut hidden);
        // Otherwise what is kept could fill every tick, and what pays less would never have its turn.
        if self.due.is_empty() {
            self.due.append(&mut self.under_floors);
        }
        self.due.extend(listings.into_iter().rev().map(|listing| (listing, everyone)));
        self.due.sort_by_key(|(listing, _)| listing.sat_per_kvb);
        questions_bytes
    }

    pub(super) fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    /// Sends each neighbour what it does not know of in a slice of what is due, and tells `offered` how many
    /// bytes it may fetch for that.
    pub(super) fn send(
        &mut self,
        common: &mut Common,
        cx: &mut Context<'_>,
        mut offered: impl FnMut(PeerSlot, u64),
    ) {
        let everyone = self.told_floors.slots();
        let floor_of = |slot| (common.neighbours[slot].floor_sat_per_kvb, slot);
        let mut floors: Vec<(u64, PeerSlot)> = everyone.iter().map(floor_of).collect();
        floors.sort_unstable();
        let mut interested = everyone;
        let mut announcements = self.take_own(common, cx);
        announcements.extend(self.take_stranded(common, cx.pool));
        let count =
            (OFFERS_PER_TURN / floors.len().max(1)).min(LISTINGS_PER_TURN).min(self.due.len());
        announcements.reserve(count);
        let inventory = &mut common.inventory;
        let first = self.due.len() - count;
        inventory.recent.prefetch(self.due[first..].iter().map(|it| it.0.fingerprint.prefix), drop);
        for (listing, to) in self.due.drain(first..).rev() {
            while let Some((_, slot)) = floors.pop_if(|(floor, _)| *floor > listing.sat_per_kvb) {
                interested.remove(slot);
            }
            let untold = (to & everyone).without(interested);
            if !untold.is_empty() && inventory.tip_age(cx.clock.now) < TIP_SETTLES {
                self.under_floors.push((listing, untold));
            }
            announcements.extend(choose_audience(listing, to & interested, inventory, cx.pool));
        }
        for slot in everyone.iter() {
            let bytes = [false, true].map(|again| send(slot, again, &announcements, common, cx));
            offered(slot, bytes[0] + bytes[1]);
        }
    }

    fn queue(&mut self, key: TxKey, tx: &Tx, again: bool, inventory: &mut Inventory) {
        let recent = inventory.recent.touch(Fingerprint::of(tx));
        recent.is_displaced = false;
        if again {
            (recent.again, recent.known) = (true, PeerSlotSet::default());
        }
        self.backlog.push(key);
    }

    /// Passes the backlog through the pacer.
    fn pace(
        &mut self,
        (fresh, needs_ranks): (Vec<Listing>, bool),
        common: &mut Common,
        pool: &Pool,
        now: Moment,
    ) -> Vec<Listing> {
        let admit = |pacer: &mut Pacer, listing| pacer.admit(listing, needs_ranks, pool, now);
        let mut due: Vec<_> =
            fresh.into_iter().filter_map(|it| admit(&mut self.pacer, it)).collect();
        if self.pacer.is_busy() {
            // A payment must not wait for a heavy child that someone has attached to it.
            let parents = self.backlog.iter().filter(|key| Listing::of(**key, pool).is_none());
            let parents = parents.filter_map(|key| Listing::without_descendants(*key, pool));
            due.extend(parents.filter_map(|it| admit(&mut self.pacer, it)));
            self.vouch(common, pool);
        }
        self.backlog.clear();
        common.neighbours.slots().iter().for_each(|slot| common.neighbours[slot].vouched.clear());
        self.pacer.release(pool, now, &mut due);
        common.is_flood |= self.pacer.is_busy();
        due
    }

    /// Tells the pacer how this tick's packages came.
    ///
    /// Builders all gossip with each other. So what a colleague brings gains nothing by that: the others
    /// have been offered it too, and are waiting for what only this builder has.
    fn vouch(&mut self, common: &mut Common, pool: &Pool) {
        let links = common.neighbours.select(|it| !(self.is_builder && it.is_builder));
        let by_link = links.iter().flat_map(|slot| {
            let neighbour = &common.neighbours[slot];
            neighbour.vouched.iter().filter_map(move |offer| {
                let key = find_pooled((offer.id, neighbour.salt()), pool)?;
                Some((key, Way::Link(slot), offer.feerate))
            })
        });
        let own = self.own.iter().filter_map(|it| pool.key_of(&it.0));
        let by_courier = self.backlog.iter().filter(|key| {
            let tx = pool.tx(**key).filter(|_| self.is_builder);
            let recent = tx.and_then(|tx| common.inventory.recent.find(Fingerprint::of(tx)));
            recent.is_some_and(|it| it.known.is_empty())
        });
        let own = own.map(|key| (key, Way::Wallet, Magnitude(0)));
        let by_courier = by_courier.map(|key| (*key, Way::Courier, Magnitude(0)));
        self.pacer.vouch(by_link.chain(own).chain(by_courier));
    }

    /// During a flood, puts our own transactions first.
    fn take_own(&mut self, common: &Common, cx: &Context<'_>) -> Vec<Announcement> {
        while self.own.pop_front_if(|(_, when)| cx.clock.now - *when > OWN.0).is_some() {}
        let mut announcements = Vec::new();
        if common.is_flood {
            self.own.retain(|(txid, _)| {
                let Some(key) = cx.pool.key_of(txid) else { return true };
                if cx.pool.tx(key).is_some_and(|tx| common.inventory.is_quiet(Fingerprint::of(tx)))
                {
                    return true;
                }
                announcements.extend(Listing::of_any(key, cx.pool).map(|listing| {
                    let audience = common.neighbours.select(|it| {
                        !it.is_stranger() && it.floor_sat_per_kvb <= listing.sat_per_kvb
                    });
                    Announcement {
                        listing: listing.put_first(),
                        audience,
                        again: false,
                        has_ancestors: true,
                    }
                }));
                false
            });
        }
        announcements
    }

    /// Offers each stranded parent by itself, if it pays its way. Otherwise anyone who can spend from
    /// a payment could hide it behind one child after another.
    fn take_stranded(&mut self, common: &mut Common, pool: &Pool) -> Vec<Announcement> {
        self.stranded.sort_unstable();
        self.stranded.dedup();
        let announce = |txid: Txid| {
            let listing = Listing::without_descendants(pool.key_of(&txid)?, pool)?;
            let recent = common.inventory.recent.find(listing.fingerprint)?;
            let interested =
                common.neighbours.select(|it| it.floor_sat_per_kvb <= listing.sat_per_kvb);
            let audience = std::mem::take(&mut recent.rides_to) & interested;
            Some(Announcement { listing, audience, again: recent.again, has_ancestors: true })
        };
        self.stranded.drain(..).filter_map(announce).collect()
    }

    fn tell_floor(&mut self, slot: PeerSlot, common: &Common, cx: &mut Context<'_>) {
        let is_crowded = !self.is_builder && common.inventory.roomless_bytes > ROOMLESS_BYTES;
        let price = is_crowded.then(|| cx.pool.price_when_full()).flatten();
        let told = &mut self.told_floors[slot];
        let sat_per_kvb = sat_per_kvb(price.unwrap_or(cx.pool.floor()));
        // A full pool's floor creeps up with every eviction, which is not worth a message each.
        let creep = if price.is_some() { 0 } else { *told / 64 };
        if !(*told..=*told + creep).contains(&sat_per_kvb) {
            *told = sat_per_kvb;
            common.send(slot, GossipMessage::Floor { sat_per_kvb }, cx.outbox);
        }
    }
}

/// The other descendants of the ancestors that `fresh` may have paid for, unless the neighbours have lately been
/// told of them. A full pool may have had no use for them until now, and nothing else would offer them again.
fn lifted(fresh: &[TxKey], common: &mut Common, pool: &Pool) -> Vec<Listing> {
    let ancestors: BTreeSet<_> = fresh.iter().flat_map(|key| pool.ancestors(*key)).collect();
    let paid_for = ancestors.into_iter().filter(|key| has_child_in_chunk(*key, pool));
    let mut others: BTreeSet<_> = paid_for.flat_map(|key| pool.descendants(key)).collect();
    fresh.iter().for_each(|key| _ = others.remove(key));
    let is_news = |listing: &Listing| {
        let audience = common.neighbours.select(|it| it.floor_sat_per_kvb <= listing.sat_per_kvb);
        let known = common.inventory.recent.find(listing.fingerprint).map(|it| it.known);
        !audience.without(known.unwrap_or_default()).is_empty()
    };
    others.into_iter().filter_map(|key| Listing::of(key, pool)).filter(is_news).collect()
}

/// What a transaction counts for toward a flood. Heavy junk is cheap to make and a slow uplink is soon full
/// of it, so that counts as much more as its lane is slower.
fn flood_bytes(bytes: u64) -> u64 {
    if bytes > LIGHT_BYTES { bytes * LIGHT_SPEED } else { bytes.max(REQUEST_BYTES) }
}

/// What questions about a transaction's relatives can cost a link, if the peer lacks every ancestor.
fn questions_bytes(key: TxKey, pool: &Pool) -> u64 {
    if pool.ancestors(key).next().is_none() {
        return 0;
    }
    let digests = pool.cluster_of(key).count() as u64;
    FURTHER_QUESTIONS
        * bytes_at(lineage_and_chunk(key, pool), pool).max(REQUEST_BYTES + DIGEST_BYTES * digests)
}

/// Marks a listing as known to all who are `interested`, and with it any ancestor that has not been
/// offered to them: that rides along when the listing is fetched.
fn choose_audience(
    listing: Listing,
    interested: PeerSlotSet,
    inventory: &mut Inventory,
    pool: &Pool,
) -> Option<Announcement> {
    if interested.is_empty() || pool.tx(listing.key).is_none() {
        return None;
    }
    let recent = inventory.recent.touch(listing.fingerprint);
    let (audience, again) = (interested.without(recent.known), recent.again);
    recent.known |= interested;
    recent.rank = listing.rank.unwrap_or_default();
    let (known, mut has_ancestors) = (recent.known, false);
    for tx in pool.ancestors(listing.key).filter_map(|key| pool.tx(key)) {
        has_ancestors = true;
        if let Some(ancestor) = inventory.recent.find(Fingerprint::of(tx)) {
            let riding_to = audience.without(ancestor.known);
            if !riding_to.is_empty() {
                ancestor.rides_with = listing.fingerprint.prefix;
                ancestor.rides_to |= riding_to;
            }
            ancestor.known |= known;
        }
    }
    (!audience.is_empty()).then_some(Announcement { listing, audience, again, has_ancestors })
}

/// Returns the bytes that may be fetched for it.
fn send(
    slot: PeerSlot,
    again: bool,
    all: &[Announcement],
    common: &Common,
    cx: &mut Context<'_>,
) -> u64 {
    let salt = common.neighbours[slot].our_salt;
    let its = all.iter().filter(|each| each.again == again && each.audience.contains(slot));
    let mut bytes = 0;
    let mut offers = its
        .map(|each| {
            bytes += (each.listing.bytes() * 9 / 8)
                * (1 + FURTHER_QUESTIONS * u64::from(each.has_ancestors));
            common.shown(each.listing).offer(salt)
        })
        .peekable();
    while offers.peek().is_some() {
        let offers = offers.by_ref().take(MAX_ITEMS).collect();
        common.send(slot, GossipMessage::Announce { again, offers }, cx.outbox);
    }
    bytes
}

/// Stops hiding the payments that a neighbour has offered, or whose time is up.
fn reveal(Common { inventory, sketcher, .. }: &mut Common, pool: &Pool, now: Moment) {
    inventory.hidden.retain(|fingerprint, &mut (key, until)| {
        let stays = now < until
            && inventory.recent.find(*fingerprint).is_some_and(|recent| recent.known.is_empty());
        if !stays && let Some(tx) = pool.tx(key) {
            sketcher.set_digest(key, Fingerprint::of(tx).digest);
        }
        stays
    });
}
