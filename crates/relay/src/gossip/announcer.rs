//! The announcer: from the pool's changes to offers.
//!
//! What the pool accepts is listed once, in the [log](super::recent), and each link is told what has been listed
//! since its last turn. A version that is replaced before then is never mentioned. A link that has
//! [invited](super::window) it gets the packages themselves, without waiting for a tick.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::time::Duration;

use ferro_chain::Tx;
use ferro_pool::{AddCause, Change, Chunk, Pool, RemoveCause, TxKey};
use ferro_wire::gossip::feed::Reliance;
use ferro_wire::gossip::{GossipMessage, MAX_ITEMS, Offer, bytes_of, sat_per_kvb};
use ferro_wire::{Fingerprint, LinkId, Moment, prefix_of};

use super::context::{Common, Context};
use super::inventory::{Hidden, Inventory};
use super::marks::Way;
use super::neighbour::NeighbourSet;
use super::packing::{self, LIGHT_BYTES, Listing};
use super::recent::Recent;
use crate::{Budget, FairQueue};

/// Without a hurry, every link has a turn in this many ticks. A message costs far more than the offers in it, and each
/// brings a request and a delivery too. Some links still hear of a transaction at once, so it spreads nearly as fast.
const ROUND_TICKS: usize = 10;
/// The least links that have their turn at one tick. One with nothing to be told takes none.
const LEAST_TURNS: usize = 2;
/// Unused turns are saved for this many rounds, so sparse traffic does not wait at all.
const SAVED_ROUNDS: usize = 4;
/// Links that have a feed get a turn in so many ticks between them, with as many saved. A message costs both ends more
/// than a thousand offers in it, and attackers can see to it that something is always overdue.
const FED_TICKS: usize = 3;
/// Among so many builders, in heavy traffic, each is told one in so many turns' worth by each other. It has nearly all
/// of that from delivery, and still hears of the rest from ten of them.
const FELLOWS_TOLD: (usize, u64) = (24, 4);
/// A builder that is shedding tells each relay one turn's worth in so many, and each fellow too if it lacks room.
const NARROW_TOLD: u64 = 16;
/// A fellow that begins to rely on us is told what it was spared in this time, since others may have stopped already.
const HANDOVER: Duration = Duration::from_secs(1);
/// A narrow one tells relays that its floor is this, which nothing pays.
const MUTING_SAT_PER_KVB: u64 = 1 << 48;
/// By this long after a block, nearly all neighbours have it too.
const TIP_SPREADS: Duration = Duration::from_secs(2);
/// How much longer a source waits for its feed to bring a payment that most builders hold. Offers are so rare beside
/// a feed that the first names the source.
const FEED_WAIT: Duration = Duration::from_secs(3);
/// What is offered of light and of heavy packages, each second and at once. This bounds free relay. The first is as
/// fast as a core can admit payments. The second is twice what ample blocks could confirm if they held only witnesses.
const OFFERED_BYTES: [(u64, u64); 2] = [(40 << 20, 32 << 20), (4 << 20, 16 << 20)];
/// The listings that can wait for each of those rates. Any more are left to a pool sync.
const MAX_WAITING: usize = 1 << 16;
/// A full pool's floor does not rise for what it refuses. Once a relay has fetched this much of that, it names
/// its real price, or it would fetch all of a builder's larger pool after each block.
const ROOMLESS_BYTES: u64 = 4 << 20;
/// The most that can be invited and not yet pushed, whatever a peer says.
const MOST_INVITED_BYTES: u64 = 2 << 20;
/// The most that is pushed to a link at once. The rest is offered.
const PUSH_BYTES: u64 = 64 << 10;
/// The least time between pushes, so that heavy traffic still moves in batches.
const PUSH_GAP: Duration = Duration::from_millis(10);

pub(super) struct Announcer {
    is_builder: bool,
    pub(super) is_besieged: bool,
    /// Whether this is a builder whose batches reach nobody.
    pub(super) has_no_feed: bool,
    /// The relays, while this is a builder that lacks time. It lists only what they bring, since delivery and pool sync give the
    /// others all else.
    only_from: Option<NeighbourSet>,
    links: BTreeMap<LinkId, Link>,
    /// What is yet to be listed, each with whether it is to be offered even if it has a child in its chunk.
    backlog: Vec<(TxKey, bool)>,
    /// For the light and for the heavy.
    lanes: [Lane; 2],
    /// No link has been told beyond this position in the log.
    listed: usize,
    /// The turns that may be taken now, and the link that had the last.
    turns: usize,
    last_told: LinkId,
    /// The ticks saved for the turns of links that have a feed, and the link that had the last of those.
    fed_ticks: usize,
    last_fed_told: LinkId,
    /// What is to be offered again on this tip.
    pub(super) reminders: Vec<TxKey>,
    next_push: Moment,
    has_invitations: bool,
}

/// A rate, and what waits for it.
struct Lane {
    budget: Budget,
    waiting: FairQueue<(Reverse<u64>, TxKey), Listing>,
}

#[derive(Default)]
struct Link {
    /// The position in the log up to which it has been told.
    told: usize,
    told_floor_sat_per_kvb: u64,
    invited_bytes: u64,
    /// A builder's turns since the last that it was given.
    passes: u64,
}

impl Announcer {
    pub(super) fn new(is_builder: bool, now: Moment) -> Self {
        let lane = |(rate, burst)| Lane {
            budget: Budget::new(rate, burst, now),
            waiting: FairQueue::default(),
        };
        let (links, backlog, listed, turns, reminders, has_invitations) = Default::default();
        let (lanes, last_told) = (OFFERED_BYTES.map(lane), LinkId(0));
        Self {
            is_builder,
            is_besieged: false,
            has_no_feed: false,
            only_from: None,
            links,
            backlog,
            lanes,
            listed,
            turns,
            last_told,
            fed_ticks: usize::MAX / 2,
            last_fed_told: last_told,
            reminders,
            next_push: now,
            has_invitations,
        }
    }

    pub(super) fn add_peer(&mut self, link: LinkId, common: &Common, cx: &mut Context<'_>) {
        self.links.insert(
            link,
            Link { told: self.listed, passes: link.0 % NARROW_TOLD, ..Link::default() },
        );
        self.tell_floors(common, cx);
    }

    pub(super) fn remove_peer(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    pub(super) fn is_busy(&self) -> bool {
        !self.backlog.is_empty()
            || self.lanes.iter().any(|lane| !lane.waiting.is_empty())
            || self.links.values().any(|link| link.told < self.listed)
    }

    pub(super) fn handle_pool_change(&mut self, change: &Change, inventory: &mut Inventory) {
        match *change {
            // Whoever saw the old branch has its transactions already, and nobody paid to relay a swap.
            Change::Added { cause: AddCause::Returned | AddCause::Unpaid, .. }
            | Change::Removed { cause: RemoveCause::Confirmed, .. } => {}
            Change::Added { ref tx, .. } if inventory.quiet.contains(&Fingerprint::of(tx)) => {}
            Change::Added { key, ref tx, cause } => {
                let way = inventory.marks.way(key, tx);
                // The feed has seen to that already.
                if way != Some(Way::Fed) {
                    let again = cause == AddCause::Restored
                        || inventory.refusals.contains(Fingerprint::of(tx));
                    let recent = self.queue(key, tx, again, inventory);
                    recent.is_left_to_feed = way == Some(Way::Held);
                    if !again && self.only_from.is_some_and(|relays| recent.known & relays == 0) {
                        self.backlog.pop();
                    }
                }
            }
            // Otherwise anyone who can spend from a payment could hide it behind one child after another.
            Change::Removed { ref tx, .. } => {
                for spent in tx.outpoints() {
                    let parent = inventory.recent.with_prefix(prefix_of(spent.txid));
                    let rider = parent.filter(|parent| parent.listing.is_none());
                    self.backlog.extend(rider.and_then(|parent| Some((parent.key?, true))));
                }
            }
        }
    }

    /// Offers a pooled transaction's chunk to every neighbour once more.
    pub(super) fn reoffer(&mut self, key: TxKey, pool: &Pool, inventory: &mut Inventory) {
        for entry in pool.chunk_of(key).iter().flat_map(Chunk::entries) {
            self.queue(entry.key, entry.tx, true, inventory).is_left_to_feed = false;
        }
    }

    /// Offers what the feed has brought to those whose own feeds will not.
    pub(super) fn offer_fed<'a>(
        &mut self,
        key: TxKey,
        tx: &Tx,
        inventory: &'a mut Inventory,
    ) -> &'a mut Recent {
        let again = inventory.refusals.contains(Fingerprint::of(tx));
        let recent = self.queue(key, tx, again, inventory);
        recent.is_left_to_feed = true;
        recent
    }

    /// Offers what was left to the feeds as overdue. That is news even to those who have it.
    pub(super) fn press<'a>(
        &mut self,
        key: TxKey,
        tx: &Tx,
        inventory: &'a mut Inventory,
    ) -> &'a mut Recent {
        let recent = self.queue(key, tx, false, inventory);
        if std::mem::take(&mut recent.is_left_to_feed) {
            recent.known = 0;
        }
        recent
    }

    /// The position in the log up to which all is listed.
    pub(super) fn listed(&self) -> usize {
        self.listed
    }

    /// Takes a batch's package from the rates for offers, unless something waits for those.
    pub(super) fn try_spend(&mut self, bytes: u64, now: Moment) -> bool {
        let Lane { budget, waiting } = &mut self.lanes[usize::from(bytes > LIGHT_BYTES)];
        waiting.is_empty() && budget.try_spend(bytes, now)
    }

    /// No bytes withdraw all earlier invitations.
    pub(super) fn handle_invitation(&mut self, link: LinkId, bytes: u64) {
        let Some(Link { invited_bytes, .. }) = self.links.get_mut(&link) else { return };
        *invited_bytes =
            if bytes == 0 { 0 } else { MOST_INVITED_BYTES.min(*invited_bytes + bytes) };
        self.has_invitations = self.links.values().any(|link| link.invited_bytes > 0);
    }

    /// Only builders are heeded, and only by builders.
    pub(super) fn handle_reliance(
        &mut self,
        link: LinkId,
        reliance: Reliance,
        Common { neighbours, inventory, .. }: &mut Common,
        now: Moment,
    ) {
        let fellow = neighbours.get_mut(&link).filter(|it| self.is_builder && it.peer.is_builder);
        if let Some((fellow, link)) = fellow.zip(self.links.get_mut(&link)) {
            fellow.their_reliance = reliance;
            link.told = link.told.min(inventory.recent.end_at(now.earlier_by(HANDOVER)));
        }
    }

    /// When [`push`](Self::push) is next wanted.
    pub(super) fn poll_push(&self) -> Moment {
        if self.has_invitations && !self.backlog.is_empty() {
            self.next_push
        } else {
            Moment::NEVER
        }
    }

    /// Tells the links that have invited it what is new.
    pub(super) fn push(&mut self, common: &mut Common, cx: &mut Context<'_>) {
        self.next_push = cx.clock.now + PUSH_GAP;
        self.list(&mut common.inventory, cx.pool, cx.clock.now);
        for (id, link) in self.links.iter_mut().filter(|(_, link)| link.invited_bytes > 0) {
            link.tell(*id, self.listed, common, cx);
        }
    }

    /// Tells the links whose turn it is.
    pub(super) fn tick(&mut self, is_hurried: bool, common: &mut Common, cx: &mut Context<'_>) {
        if common.inventory.tip_age(cx.clock.now) >= TIP_SPREADS {
            for key in std::mem::take(&mut self.reminders) {
                self.reoffer(key, cx.pool, &mut common.inventory);
            }
        }
        let relays = common.neighbours.values().filter(|it| !it.peer.is_builder);
        // Without a courier, gossip is the way of its own wallets' packages too.
        let is_choosy =
            cx.strain.sheds_for_time() && !cx.roots.needs_fellows && !cx.roots.is_cut_off;
        self.only_from = is_choosy.then(|| relays.map(|it| it.bit).sum());
        self.tell_floors(common, cx);
        self.list(&mut common.inventory, cx.pool, cx.clock.now);
        let share = self.links.len().div_ceil(ROUND_TICKS).max(LEAST_TURNS);
        self.turns = (self.turns + share).min(SAVED_ROUNDS * self.links.len());
        // Each turn takes six packets, with its request and its delivery.
        self.turns = if cx.strain.is_congested && !cx.strain.is_shedding { 1 } else { self.turns };
        let fellows = || common.neighbours.values().filter(|it| it.peer.is_builder).count();
        let is_thinned =
            self.is_builder && !is_hurried && self.turns <= share && fellows() >= FELLOWS_TOLD.0;
        self.tell_fed(common, cx);
        for range in round_from(self.last_told) {
            for (id, link) in self.links.range_mut(range) {
                if !self.is_besieged && common.neighbours[id].is_fed() {
                    continue;
                }
                match common.neighbours[id].their_reliance {
                    Reliance::Partly => {}
                    Reliance::Wholly => _ = link.tell(*id, self.listed, common, cx),
                    Reliance::NotAtAll => link.told = self.listed,
                }
                let one_in = match common.neighbours[id].peer.is_builder {
                    _ if cx.strain.narrow_bytes.is_some() => NARROW_TOLD,
                    false if cx.strain.is_shedding => NARROW_TOLD,
                    true if is_thinned => FELLOWS_TOLD.1,
                    _ => 1,
                };
                if one_in > 1 && self.turns > 0 {
                    link.passes = (link.passes + 1) % one_in;
                    if link.passes != 0 {
                        link.told = self.listed;
                        continue;
                    }
                }
                if (is_hurried || self.turns > 0) && link.tell(*id, self.listed, common, cx) {
                    (self.turns, self.last_told) = (self.turns.saturating_sub(1), *id);
                }
            }
        }
    }

    fn tell_fed(&mut self, common: &mut Common, cx: &mut Context<'_>) {
        self.fed_ticks = (self.fed_ticks + 1).min(FED_TICKS * SAVED_ROUNDS * self.links.len());
        for range in round_from(self.last_fed_told) {
            for (id, link) in self.links.range_mut(range) {
                if self.fed_ticks >= FED_TICKS
                    && common.neighbours[id].is_fed()
                    && link.tell(*id, self.listed, common, cx)
                {
                    (self.fed_ticks, self.last_fed_told) = (self.fed_ticks - FED_TICKS, *id);
                }
            }
        }
    }

    /// Tells the neighbours our floor, if it has changed.
    pub(super) fn tell_floors(&mut self, common: &Common, cx: &mut Context<'_>) {
        let is_crowded = !self.is_builder && common.inventory.roomless_bytes > ROOMLESS_BYTES;
        let price = is_crowded.then(|| cx.pool.price_when_full()).flatten();
        let sat_per_kvb = sat_per_kvb(price.unwrap_or(cx.pool.floor()));
        for (link, Link { told_floor_sat_per_kvb: told, .. }) in &mut self.links {
            // Relays would only name once more what a narrow builder's fellows do.
            let is_muted = cx.strain.narrow_bytes.is_some()
                && common.neighbours.get(link).is_some_and(|it| !it.peer.is_builder);
            let sat_per_kvb = if is_muted { MUTING_SAT_PER_KVB } else { sat_per_kvb };
            // A full pool's floor creeps up with every eviction, which is not worth a message each.
            let creep = if price.is_some() { 0 } else { *told / 64 };
            if !(*told..=*told + creep).contains(&sat_per_kvb) {
                *told = sat_per_kvb;
                cx.outbox.send(*link, GossipMessage::Floor { sat_per_kvb });
            }
        }
    }

    fn queue<'a>(
        &mut self,
        key: TxKey,
        tx: &Tx,
        again: bool,
        inventory: &'a mut Inventory,
    ) -> &'a mut Recent {
        let recent = inventory.recent.touch(Fingerprint::of(tx), self.listed);
        if again {
            recent.displace();
        }
        (recent.key, recent.again) = (Some(key), recent.again || again);
        self.backlog.push((key, false));
        recent
    }

    /// Stops hiding the payments whose time is up, or that a neighbour has offered. One that most builders hold is left
    /// to the feeds, unless ours `should_be_prompt` and has failed to bring it.
    pub(super) fn reveal(
        &mut self,
        (is_fed, should_be_prompt): (bool, bool),
        Common { inventory, sketcher, .. }: &mut Common,
        cx: &Context<'_>,
    ) {
        let now = cx.clock.now;
        inventory.hidden.retain(|fingerprint, &mut Hidden { key, parcel, until }| {
            let is_coming = || is_fed && now < until + FEED_WAIT && (cx.is_delivered)(parcel);
            let recent = inventory.recent.find(*fingerprint);
            // Beside a feed, a neighbour that has it has most likely found it at our carrier.
            let is_secret = recent.as_ref().is_some_and(|it| is_fed || it.known == 0);
            if (now < until || is_coming()) && is_secret {
                return true;
            }
            if cx.pool.tx(key).is_some() {
                if let Some(recent) = recent.filter(|_| !should_be_prompt) {
                    recent.is_left_to_feed |= (cx.is_delivered)(parcel);
                }
                sketcher.set_digest(key, fingerprint.digest);
                self.backlog.push((key, false));
            }
            false
        });
    }

    /// Lists the backlog, as far as the rates allow.
    fn list(&mut self, inventory: &mut Inventory, pool: &Pool, now: Moment) {
        let (mut fresh, mut paid_for) = (std::mem::take(&mut self.backlog), BTreeSet::new());
        pool.prefetch_entries(fresh.iter().map(|(key, _)| *key));
        let is_hidden = |tx| inventory.hidden.contains_key(&Fingerprint::of(tx));
        fresh.retain(|(key, _)| pool.tx(*key).is_some_and(|tx| !is_hidden(tx)));
        for (key, stands_alone) in fresh {
            let alone = || Listing::without_descendants(key, pool).filter(|_| stands_alone);
            let Some(listing) = Listing::of(key, pool).or_else(alone) else { continue };
            let Lane { budget, waiting } =
                &mut self.lanes[usize::from(listing.bytes > LIGHT_BYTES)];
            let is_paid = |tx| !self.is_builder && inventory.marks.is_sent(key, tx);
            if pool.tx(key).is_some_and(is_paid)
                || waiting.is_empty() && budget.try_spend(listing.bytes, now)
            {
                self.publish((key, listing), &mut paid_for, inventory, pool);
                continue;
            }
            if waiting.len() < MAX_WAITING && inventory.paced.insert(key) {
                waiting.insert((Reverse(listing.sat_per_kvb), key), listing);
            }
            // A payment must not wait for a heavy child that someone has attached to it.
            let parents = packing::ancestors_in_chunk(key, pool).filter(|_| !stands_alone);
            self.backlog.extend(parents.map(|parent| (parent, true)));
        }
        for lane in 0..self.lanes.len() {
            while let Lane { budget, waiting } = &mut self.lanes[lane]
                && budget.left(now) > 0
                && let Some(((_, key), listing)) = waiting.pop(|_, listing| listing.bytes)
            {
                inventory.paced.remove(&key);
                budget.spend(pool.tx(key).map_or(0, |_| listing.bytes), now);
                self.publish((key, listing), &mut paid_for, inventory, pool);
            }
        }
        self.lift(&paid_for, inventory, pool);
        self.listed = inventory.recent.end();
    }

    /// Puts a listing in the log, and adds the ancestors that it stands for to `paid_for`.
    fn publish(
        &self,
        (key, listing): (TxKey, Listing),
        paid_for: &mut BTreeSet<TxKey>,
        Inventory { recent, .. }: &mut Inventory,
        pool: &Pool,
    ) {
        let Some(fingerprint) = pool.tx(key).map(Fingerprint::of) else { return };
        let entry = recent.touch(fingerprint, self.listed);
        (entry.key, entry.listing) = (Some(key), Some(listing));
        // All that a builder lists goes into its batches, but in a siege its one honest peer may follow another.
        entry.is_left_to_feed |= self.is_builder && !self.is_besieged && !self.has_no_feed;
        for key in packing::ancestors_in_chunk(key, pool) {
            paid_for.insert(key);
            if let Some(ancestor) = pool.tx(key).and_then(|tx| recent.find(Fingerprint::of(tx))) {
                ancestor.rides_with.get_or_insert(fingerprint.prefix);
            }
        }
    }

    /// Offers the other descendants of what has just been paid for. A full pool may have had no use for them until
    /// now. Whoever lifts them has not paid for that, so heavy ones are left to a pool sync.
    fn lift(&mut self, paid_for: &BTreeSet<TxKey>, inventory: &mut Inventory, pool: &Pool) {
        for key in BTreeSet::from_iter(paid_for.iter().flat_map(|key| pool.descendants(*key))) {
            let may_go =
                |tx: &Tx| u64::from(tx.size()) <= LIGHT_BYTES && !inventory.is_quiet(key, tx);
            if pool.tx(key).is_some_and(may_go)
                && let Some(listing) = Listing::of(key, pool)
            {
                self.publish((key, listing), &mut BTreeSet::new(), inventory, pool);
            }
        }
    }
}

/// All links, from the one after this.
fn round_from(last: LinkId) -> [(Bound<LinkId>, Bound<LinkId>); 2] {
    [(Excluded(last), Unbounded), (Unbounded, Included(last))]
}

impl Link {
    /// Offers or pushes what the neighbour does not know of, up to the position `end`. Says whether there was any.
    fn tell(
        &mut self,
        link: LinkId,
        end: usize,
        common: &mut Common,
        cx: &mut Context<'_>,
    ) -> bool {
        let Some(neighbour) = common.neighbours.get_mut(&link) else { return false };
        let (mut offers, mut pushed): ([Vec<Offer>; 3], Vec<TxKey>) = Default::default();
        let mut room_bytes = self.invited_bytes.min(PUSH_BYTES);
        for recent in common.inventory.recent.range(std::mem::replace(&mut self.told, end)..end) {
            let (Some(key), Some(listing)) = (recent.key, recent.listing) else { continue };
            if recent.known & neighbour.bit != 0
                || listing.sat_per_kvb < neighbour.floor_sat_per_kvb
                || recent.is_left_to_feed
                    && listing.sat_per_kvb >= neighbour.offered_below_sat_per_kvb
            {
                continue;
            }
            recent.known |= neighbour.bit;
            neighbour.credit_bytes += listing.bytes;
            if listing.bytes <= room_bytes {
                room_bytes -= listing.bytes;
                pushed.push(key);
            } else {
                let id = neighbour.our_salt.shorten(recent.fingerprint);
                let is_fed = recent.is_left_to_feed && neighbour.knows_feeds;
                offers[if recent.again { 2 } else { usize::from(is_fed) }].push(listing.offer(id));
            }
        }
        let (mut packages, mut bytes) = (Vec::new(), 0);
        for key in pushed {
            let mut package = common.inventory.package_for(neighbour, key, cx.pool);
            // Children may pay for a parent only together, so the one that brings it takes the others along.
            if package.len() > 1 {
                let mut mates = packing::whole_chunk(key, cx.pool);
                mates.retain(|mate| !package.contains(mate));
                if bytes + bytes_of(&mates) <= PUSH_BYTES {
                    package.insert_many(0, mates);
                }
            }
            bytes += bytes_of(&package);
            packages.extend((!package.is_empty()).then_some(package));
        }
        self.invited_bytes = self.invited_bytes.saturating_sub(bytes);
        if !packages.is_empty() {
            cx.outbox.send(link, GossipMessage::Push(packages));
        }
        for (offers, (again, is_fed)) in
            offers.iter().zip([(false, false), (false, true), (true, false)])
        {
            for offers in offers.chunks(MAX_ITEMS).map(<[_]>::to_vec) {
                cx.outbox.send(link, GossipMessage::Announce { again, is_fed, offers });
            }
        }
        bytes > 0 || offers.iter().any(|offers| !offers.is_empty())
    }
}
