//! Spreads packages from pool to pool. Delivery answers for their time to the builders, so this is built to be cheap.
//!
//! [`Gossip`] only routes events to parts, each of which keeps its own state:
//!
//! | Part | What it does |
//! |---|---|
//! | `feed` | Brings nearly everything in one peer's batches, so that the parts below deal only with the rest. |
//! | `announcer` | Offers what the pool accepted, in eight bytes each, in batches and at a bounded rate. |
//! | `downloads` | Asks one peer for each offer (`fetching`), within that peer's `window`, and hands the answer to the intake. |
//! | `serving` | Answers requests, in metered slices. A transaction goes with the ancestors that the peer lacks. |
//! | `sync` | Finds whatever was missed, by sending the neighbours sketches of the pool (`sketching`), within its `effort`. |
//! | `routes` | Finds the neighbours that lead to a builder, for carriers. |
//!
//! Gossip *hurries* while the node cannot count on the builders' receipts, or most of its outbound peers withhold.
//! It then tells every link at every tick, waits less for a peer that is late, and invites pushes.
//!
//! The parts have in common who the neighbours are, and an `inventory` of who has which transaction.
//!
//! A peer is charged only for what we did not ask for, and one in debt is not read until it has paid.
//! An honest node stays within that allowance whatever it is given to forward.

mod allowance;
mod announcer;
mod confirmed;
mod context;
mod downloads;
mod effort;
mod feed;
mod fetching;
mod inventory;
mod lists;
mod marks;
mod neighbour;
mod packing;
mod recent;
mod refill;
mod refusals;
mod reliance;
mod routes;
mod serving;
mod settings;
mod sketching;
mod stats;
mod sync;
#[cfg(test)]
mod tests;
mod ticker;
mod wants;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_chain::{BlockHash, Tx};
use ferro_pool::{Change, Pool, TxKey};
use ferro_wire::courier::ParcelId;
use ferro_wire::gossip::{GossipMessage, Offer, PageEnd, Salt, bytes_of};
use ferro_wire::{Fingerprint, LinkId, Moment};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use self::allowance::{Allowances, Rates};
use self::announcer::Announcer;
use self::context::Common;
pub use self::context::{Context, Roots};
use self::downloads::Downloads;
use self::effort::{Condition, Effort};
use self::feed::Feed;
pub use self::feed::FeedStatus;
use self::inventory::{Hidden, Inventory};
use self::neighbour::{Neighbour, NeighbourSet};
pub use self::refill::Heard;
use self::routes::{Route, Routes};
use self::serving::{PackageRequest, PageRequest, Serving};
pub use self::settings::Settings;
use self::sketching::Sketcher;
pub use self::stats::{GossipStats, PassCause, PeerStats};
use self::sync::{Occupation, PoolSync};
use self::ticker::Ticker;
use self::wants::Source;
use crate::intake::{Outcome, Verdict};
use crate::{CloseReason, Peer};

/// What a peer may send unasked, before we stop reading from it for a while. This stops floods of pushes and of empty
/// messages. A stranger's own rate is all that an honest node needs.
const UNASKED: Rates = Rates {
    chosen: (512 << 10, 4 << 20),
    stranger: (56 << 10, 256 << 10),
    shared: (1 << 20, 8 << 20),
    welcome_bytes: 256 << 10,
};
/// What any message is charged, so that a flood of empty ones is paid for too. Its offers are not
/// charged, because an attacker can give an honest peer any number of transactions to offer.
const MESSAGE_COST_BYTES: u64 = 64;

/// One node's gossip.
pub struct Gossip {
    is_builder: bool,
    common: Common,
    announcer: Announcer,
    feed: Feed,
    downloads: Downloads,
    serving: Serving,
    sync: PoolSync,
    routes: Routes,
    ticker: Ticker,
    unasked: Allowances,
    /// The bit that was given out last. Bits go round, so that one is seldom reused soon.
    last_bit: NeighbourSet,
    rng: ChaCha12Rng,
}

impl Gossip {
    /// Starts with no neighbours. `seed` must be secret.
    pub fn new(settings: Settings, is_builder: bool, seed: [u8; 32], now: Moment) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        let name = xxhash_rust::xxh3::xxh3_64(&seed) as u32;
        let period = Duration::from_millis(settings.tick_ms.max(1));
        Self {
            ticker: Ticker::new(period, now + period.mul_f64(rng.random())),
            common: Common {
                neighbours: BTreeMap::new(),
                inventory: Inventory::new(rng.random(), now),
                sketcher: Sketcher::default(),
                effort: Effort::new(now),
                stats: GossipStats::default(),
            },
            announcer: Announcer::new(is_builder, now),
            feed: Feed::new(settings.feed, is_builder, name, now),
            downloads: Downloads::new(is_builder, settings, rng.random()),
            serving: Serving::new(now),
            sync: PoolSync::new(now),
            routes: Routes::new(is_builder),
            unasked: Allowances::new(UNASKED, now),
            is_builder,
            last_bit: 1,
            rng,
        }
    }

    /// A gossip link has been greeted.
    pub fn handle_peer_up(&mut self, peer: &Peer, cx: &mut Context<'_>) {
        let (link, salt, now) = (peer.link, Salt(self.rng.random()), cx.clock.now);
        let taken: NeighbourSet = self.common.neighbours.values().map(|other| other.bit).sum();
        let mut bits = (1..=NeighbourSet::BITS).map(|steps| self.last_bit.rotate_left(steps));
        let Some(bit) = bits.find(|bit| taken & bit == 0) else {
            return cx.outbox.close(link, CloseReason::Unwanted("too many gossip links"));
        };
        self.last_bit = bit;
        let neighbour = Neighbour::new(*peer, bit, salt);
        cx.outbox.send(link, GossipMessage::Open(salt));
        self.downloads.add_peer(link, neighbour.is_stranger());
        self.serving.add_peer(&neighbour, now);
        self.unasked.add_peer(&neighbour, now);
        self.sync.add_peer(link, now);
        self.common.neighbours.insert(link, neighbour);
        self.announcer.add_peer(link, &self.common, cx);
        self.routes.add_peer(link, &self.common, cx.outbox);
    }

    /// A link is gone, whether or not it was ours. What it owed is asked of others.
    pub fn handle_peer_down(&mut self, link: LinkId) {
        self.common.neighbours.remove(&link);
        self.announcer.remove_peer(link);
        self.feed.remove_peer(link);
        self.downloads.remove_peer(link);
        self.serving.remove_peer(link);
        self.unasked.remove_peer(link);
        self.sync.remove_peer(link);
        self.routes.remove_peer(link);
    }

    /// A message has arrived on a link.
    pub fn handle_message(&mut self, link: LinkId, message: GossipMessage, cx: &mut Context<'_>) {
        if !self.common.neighbours.contains_key(&link) {
            return;
        }
        let (bytes, now) = (self.unasked_bytes(link, &message, cx), cx.clock.now);
        let budget = self.unasked.budget(&self.common.neighbours[&link], bytes, now);
        budget.spend(bytes, now);
        let debt = budget.debt();
        if let Err(offence) = self.dispatch(link, message, cx) {
            cx.outbox.close(link, CloseReason::Misbehaved(offence));
        } else if !debt.is_zero() || self.serving.is_overfull(link) {
            // A pause that is longer than the debt lets the peer's messages be read in batches.
            cx.outbox.pause(link, now + debt + self.ticker.period);
            self.common.stats.pauses += 1;
        }
    }

    /// The intake has judged packages that came by gossip.
    pub fn handle_verdicts(&mut self, verdicts: Vec<Verdict>, cx: &mut Context<'_>) {
        for verdicts in verdicts.chunk_by(|one, next| one.origin == next.origin) {
            let Some(link) = verdicts[0].origin.link() else { continue };
            let Some(neighbour) = self.common.neighbours.get(&link) else { continue };
            // What the pool accepts is not held against a peer, even if it came unasked.
            let accepted =
                verdicts.iter().filter(|verdict| matches!(verdict.outcome, Outcome::Accepted(_)));
            let bytes = accepted.map(|verdict| bytes_of(&verdict.txs)).sum();
            self.unasked.budget(neighbour, u64::MAX, cx.clock.now).refund(bytes);
            if self.feed.is_in_use() {
                self.pass_on_verdicts(link, verdicts, cx);
            }
            let finds = self.common.stats.listed_finds;
            self.downloads.fetcher(link, &mut self.common, cx).handle_verdicts(verdicts);
            let Common { effort, neighbours, stats, .. } = &mut self.common;
            effort.asking.earn(&neighbours[&link], stats.listed_finds - finds);
            self.end_slice(cx);
            self.ticker.wake(cx.clock.now);
        }
    }

    /// Follows one change of the pool, whatever caused it.
    pub fn handle_pool_change(&mut self, change: &Change, now: Moment) {
        self.announcer.handle_pool_change(change, &mut self.common.inventory);
        self.common.sketcher.handle_pool_change(change);
        self.common.inventory.handle_pool_change(change);
        self.ticker.wake(now);
    }

    /// The tip has moved over these blocks, so what was refused may now be acceptable.
    pub fn handle_tip_change(
        &mut self,
        is_reorganization: bool,
        connected: &[&[Tx]],
        cx: &mut Context<'_>,
    ) {
        self.common.inventory.confirmed.replace(connected);
        self.common.inventory.handle_tip_change(is_reorganization, cx.pool, cx.clock.now);
        self.announcer.reminders.clear();
        self.sync.handle_tip_change(is_reorganization, cx);
        self.forgive_backlog();
        if let Some(highest) = cx.pool.take_fallen_floor() {
            self.announcer.tell_floors(&self.common, cx);
            self.sync.ask_for_refills(highest, cx.clock.now);
            self.ticker.wake(cx.clock.now);
        }
    }

    /// The pool has taken in a rival branch's transactions. What the neighbours on that branch built
    /// on those may have reached us too early, so their pools are synced.
    pub fn handle_adopted(&mut self, links: &[LinkId], now: Moment) {
        self.common.inventory.refusals.doubt_all();
        for &link in links.iter().filter(|link| self.common.neighbours.contains_key(link)) {
            self.sync.note_missed(link, PassCause::Branch, now);
        }
        self.ticker.wake(now);
    }

    /// A transaction that has just entered the pool is not to be announced.
    pub fn keep_quiet(&mut self, tx: &Tx) {
        self.common.inventory.quiet.insert(Fingerprint::of(tx));
    }

    /// Tells the neighbours that the branch of `tip` has entered the pool unannounced.
    pub fn tell_of_branch(&mut self, tip: BlockHash, cx: &mut Context<'_>) {
        self.common.inventory.quiet.clear();
        self.common.inventory.quiet.shrink_to_fit();
        self.sync.tell_of_branch(sync::digest(tip), cx);
    }

    /// A payment that has just entered the pool has left through a carrier. No neighbour is told of it until one
    /// offers it to us, or `until`. That is not worth the wait while most of our peers fail to deliver.
    pub fn hide(
        &mut self,
        (payment, parcel): (&Tx, ParcelId),
        pool: &Pool,
        until: Moment,
        now: Moment,
    ) {
        if let Some(key) = pool.key_of(&payment.txid()).filter(|_| !self.downloads.is_besieged) {
            let hidden = Hidden { key, parcel, until };
            self.common.inventory.hidden.insert(Fingerprint::of(payment), hidden);
            self.common.sketcher.set_digest(key, 0);
            self.ticker.wake(now);
        }
    }

    /// The links that lead to a builder, best first.
    pub fn routes(&self) -> &[LinkId] {
        &self.routes.links
    }

    /// Offers a pooled transaction's chunk to every neighbour once more.
    pub fn reoffer(&mut self, key: TxKey, pool: &Pool, now: Moment) {
        self.announcer.reoffer(key, pool, &mut self.common.inventory);
        self.ticker.wake(now);
    }

    /// As [`reoffer`](Self::reoffer), once the neighbours have had time to reach our new tip. Until
    /// then they may have these in a block that we have undone, and would download them again.
    pub fn remind(&mut self, keys: impl Iterator<Item = TxKey>) {
        self.announcer.reminders.extend(keys);
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next wanted.
    pub fn poll_timeout(&self) -> Moment {
        let next = self.ticker.next.min(self.announcer.poll_push());
        if self.serving.has_packages_due() { Moment::START } else { next }
    }

    /// Does a slice of what is due for new transactions.
    pub fn handle_timeout(&mut self, cx: &mut Context<'_>) {
        if cx.clock.now >= self.announcer.poll_push() {
            self.announcer.push(&mut self.common, cx);
        }
        if cx.clock.now >= self.ticker.next {
            self.tick(cx);
        }
        self.serving.serve_packages(&mut self.common, cx);
    }

    /// When [`repair`](Self::repair) is next wanted.
    pub fn poll_repair(&self) -> Moment {
        let has_work = self.sync.has_sketches_due() || self.serving.has_lists_due();
        if has_work { Moment::START } else { Moment::NEVER }
    }

    /// Does a slice of pool sync: one sketch of ours, and the answer to one of a neighbour's.
    pub fn repair(&mut self, cx: &mut Context<'_>) {
        self.sync.send_next_sketch(&mut self.common, cx);
        self.serving.serve_lists(&mut self.common, cx);
    }

    /// Whether the node has lately been short of time.
    pub fn is_behind(&self, now: Moment) -> bool {
        self.downloads.is_behind(now)
    }

    /// When the next announcements go out.
    pub fn next_tick(&self) -> Moment {
        self.ticker.next
    }

    /// Totals since the start.
    pub fn stats(&self) -> &GossipStats {
        &self.common.stats
    }

    /// A total that rises while a neighbour is of use. A sound auditor is, though it brings nothing.
    pub fn usefulness(&self, link: LinkId) -> u64 {
        self.peer_stats(link).map_or(0, |stats| stats.accepted + stats.sound_names)
    }

    /// What the peer on a gossip link has brought, and cost.
    pub fn peer_stats(&self, link: LinkId) -> Option<PeerStats> {
        self.common.neighbours.get(&link).map(|neighbour| neighbour.stats)
    }

    fn dispatch(
        &mut self,
        link: LinkId,
        message: GossipMessage,
        cx: &mut Context<'_>,
    ) -> Result<(), &'static str> {
        let (common, now) = (&mut self.common, cx.clock.now);
        let Some(neighbour) = common.neighbours.get_mut(&link) else { return Ok(()) };
        match (neighbour.their_salt, message) {
            (None, GossipMessage::Open(salt)) => {
                neighbour.their_salt = Some(salt);
                self.sync.handle_open(link, common, cx);
            }
            (None, _) | (Some(_), GossipMessage::Open(_)) => return Err("gossip must open once"),
            (_, GossipMessage::Floor { sat_per_kvb }) => {
                neighbour.floor_sat_per_kvb = sat_per_kvb;
            }
            (_, GossipMessage::Route { hops, millis }) => {
                self.routes.handle_claim(link, Route { millis, hops });
            }
            (_, GossipMessage::Announce { again, is_fed, offers }) => {
                let source = if is_fed { Source::LeftToFeeds } else { Source::Fresh };
                self.take_announcement(
                    link,
                    offers,
                    if again { Source::Again } else { source },
                    cx,
                );
            }
            (_, GossipMessage::Page { end, offers }) => self.take_page(link, end, &offers, cx)?,
            (_, GossipMessage::Deliver(packages)) => {
                self.downloads.fetcher(link, common, cx).handle_deliveries(packages)?;
            }
            (_, GossipMessage::Invite(bytes)) => {
                self.announcer.handle_invitation(link, bytes.value())
            }
            (_, GossipMessage::Push(_)) if !cx.is_ready => {
                self.sync.note_missed(link, PassCause::Absence, now)
            }
            (_, GossipMessage::Push(packages)) => {
                self.downloads.fetcher(link, common, cx).handle_pushes(packages)?
            }
            (_, GossipMessage::Fetch { whole_chunks: whole_chunk, ids }) => {
                let requests = ids.into_iter().map(|id| PackageRequest::Fetch { id, whole_chunk });
                self.serving.request_packages(link, requests, common, cx);
            }
            (_, GossipMessage::Complete { id, scope, have }) => {
                let request = PackageRequest::Complete(Box::new((id, scope, have)));
                self.serving.request_packages(link, [request], common, cx);
            }
            (_, GossipMessage::SyncPool { start, limit, height, sketch }) => {
                self.serving
                    .request_page(link, PageRequest { start, limit, height, sketch, at: now });
            }
            (_, GossipMessage::Vacant(coins)) => {
                if self.routes.is_ahead(link, common) {
                    cx.pool.note_vacant_ahead(&coins);
                }
                self.serving.request_spenders(link, &coins);
            }
            (_, GossipMessage::Feed(message)) => self.handle_feed_message(link, message, cx)?,
            (_, GossipMessage::Undone { tip }) => self.sync.handle_undone(link, tip, cx),
        }
        self.ticker.wake(now);
        Ok(())
    }

    fn take_page(
        &mut self,
        link: LinkId,
        end: PageEnd,
        offers: &[Offer],
        cx: &mut Context<'_>,
    ) -> Result<(), &'static str> {
        let least = refill::least_in_next_block(cx.pool);
        let now = cx.clock.now;
        let gap = sync::routine_gap(self.feed.is_fed(), &mut self.rng);
        let page = (end, offers.len() as u64, least);
        if let Some(took) = self.sync.handle_page(link, page, &mut self.common, gap, now)? {
            self.downloads.fetcher(link, &mut self.common, cx).supplier.window.hear_page(took, now);
        }
        self.take_offers(link, offers, Source::Sync, cx);
        Ok(())
    }

    fn take_offers(
        &mut self,
        link: LinkId,
        offers: &[Offer],
        source: Source,
        cx: &mut Context<'_>,
    ) {
        self.common.stats.offers += offers.len() as u64;
        if cx.is_ready {
            self.downloads.fetcher(link, &mut self.common, cx).handle_offers(offers, source);
        } else {
            self.sync.note_missed(link, PassCause::Absence, cx.clock.now);
        }
    }

    /// What a message is charged. Answers are bounded by our own requests, and requests are metered by `serving`.
    fn unasked_bytes(
        &mut self,
        link: LinkId,
        message: &GossipMessage,
        cx: &mut Context<'_>,
    ) -> u64 {
        match message {
            GossipMessage::Deliver(packages) if !packages.is_empty() => 0,
            GossipMessage::Fetch { ids, .. } if !ids.is_empty() => 0,
            GossipMessage::Complete { .. } | GossipMessage::Page { .. } => 0,
            GossipMessage::Push(packages) if !packages.is_empty() => {
                let bytes = packages.iter().map(|package| bytes_of(package)).sum();
                self.downloads.fetcher(link, &mut self.common, cx).supplier.window.admit(bytes)
            }
            GossipMessage::Feed(message) => self.feed.unasked_bytes(link, message),
            _ => MESSAGE_COST_BYTES,
        }
    }

    fn tick(&mut self, cx: &mut Context<'_>) {
        let (period, now) = (self.ticker.period, cx.clock.now);
        let late_by = now - self.ticker.next;
        if self.is_builder {
            reliance::review(|link| self.sync.round_trip(link), &mut self.common, cx);
        }
        for link in self.downloads.tick((period, late_by), &self.feed, &mut self.common, cx) {
            self.sync.note_missed(link, PassCause::Dropped, now);
        }
        let is_besieged = self.downloads.is_besieged && self.downloads.is_hurried();
        if !std::mem::replace(&mut self.announcer.is_besieged, is_besieged) && is_besieged {
            self.stop_trusting_feeds(cx);
        }
        let is_holding = self.release_held(cx);
        self.announcer.has_no_feed = self.is_builder_without_feed(cx);
        let awaits_feed = self.feed.is_fed() && !self.downloads.is_short_of_time(now);
        self.announcer.reveal((self.feed.is_fed(), awaits_feed), &mut self.common, cx);
        self.announcer.tick(self.downloads.is_hurried(), &mut self.common, cx);
        let feed_due = self.tick_feed(late_by, cx);
        let is_feeding = is_holding || self.is_feed_busy();
        self.tick_sync(cx);
        let (common, downloads) = (&mut self.common, &self.downloads);
        let measure = |link| (self.sync.round_trip(link), downloads.is_prompt(link, now));
        self.routes.choose(measure, common, cx.outbox);
        common.inventory.age(downloads.is_starved(now) || cx.strain.is_short, now);
        // Otherwise it could add a message after each pause, faster than its queue drains.
        for link in common.neighbours.keys().filter(|link| self.serving.is_overfull(**link)) {
            cx.outbox.pause(*link, now + 2 * period);
        }
        let is_busy = self.serving.tick(self.rng.random::<u8>().into(), common)
            || is_feeding
            || downloads.is_busy()
            || self.announcer.is_busy()
            || self.sync.is_busy()
            || !common.inventory.hidden.is_empty();
        self.ticker.rest(is_busy, now);
        self.ticker.wake_by(feed_due, now);
    }

    fn tick_sync(&mut self, cx: &mut Context<'_>) {
        let (downloads, upstream, now) =
            (&self.downloads, self.feed_status().upstream, cx.clock.now);
        let is_behind = match self.is_builder {
            true => cx.strain.sheds_for_time() && !self.sync.is_refilling(now),
            false => downloads.is_behind(now),
        };
        let (has_upstream, is_besieged) =
            (upstream.is_some() && !self.is_builder, downloads.is_besieged);
        self.common.effort.review(Condition { has_upstream, is_behind, is_besieged }, now);
        let occupation = Occupation {
            upstream,
            is_fetching: downloads.is_fetching_listed(),
            is_trailing: self.feed.is_behind(now) || cx.is_connecting,
        };
        let spared = reliance::spared(&self.common, cx);
        let must_wait = |link| downloads.has_queue(link) || spared.contains(&link);
        self.sync.tick(must_wait, occupation, &mut self.common, cx);
    }

    #[cfg(test)]
    fn assert_invariants(&self) {
        self.downloads.assert_invariants();
    }
}
