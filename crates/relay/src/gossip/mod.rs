//! Spreads packages from pool to pool.
//!
//! [`Gossip`] only routes events to parts, each of which keeps its own state:
//!
//! | Part | What it does |
//! |---|---|
//! | `announcer` | Offers what the pool accepted, in eight bytes each, once a tick and best first. |
//! | `pacer` | Holds those offers to a rate, so that junk cannot cross every link at any speed. |
//! | `ranking` | Ranks packages when there are too many, for the pacer, for express and for the next node. |
//! | `downloads` | Asks for what is offered, and hands it to the intake. Its request tracker (`requests`) chooses the peer, and bounds how long others can delay an offer. |
//! | `eager` | Skips the tick, the offer and the request on a link whose offers are all needed. |
//! | `serving` | Answers requests, in metered slices. A transaction goes with the ancestors that the peer lacks. |
//! | `relatives` | Holds what a peer turns out to lack beyond that to a rate, in the order of the ranks. |
//! | `shortlist` | Offers a neighbour that is behind what came by a quiet way, so that junk cannot outbid it for ever. |
//! | `sync` | Finds whatever was missed, by sending the neighbours sketches of the pool (`sketching`). |
//! | `routes` | Finds the neighbours that lead to a builder, for the shortlist and for carriers. |
//!
//! They have in common who the neighbours are, and an `inventory` of who has which transaction.
//!
//! A peer is charged only for what we did not ask for, and one in debt is not read until it has paid.
//! An honest node stays within that allowance whatever it is given to forward.

mod announcer;
mod context;
mod downloads;
mod eager;
mod inventory;
mod line;
mod listing;
mod neighbour;
mod pacer;
mod packing;
mod prefix_map;
mod ranking;
mod recent;
mod refill;
mod refusals;
mod relatives;
mod requests;
mod routes;
mod serving;
mod settings;
mod shortlist;
mod sketching;
mod slots;
mod stats;
mod sync;
#[cfg(test)]
mod tests;
mod ticker;

use std::time::Duration;

use ferro_chain::{BlockHash, Tx};
use ferro_pool::{Change, Pool, TxKey};
use ferro_wire::gossip::{GossipMessage, Offer, PageEnd, Salt, bytes_of};
use ferro_wire::{Fingerprint, LinkId, Moment, prefix_of};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use self::announcer::Announcer;
use self::context::Common;
pub use self::context::Context;
use self::downloads::Downloads;
use self::eager::Eager;
use self::inventory::Inventory;
use self::neighbour::{MESSAGE_COST_BYTES, Neighbours};
pub use self::refill::Heard;
pub use self::requests::MAX_WAIT;
use self::requests::Source;
use self::routes::{Route, Routes};
use self::serving::{ListRequest, PackageRequest, Serving};
pub use self::settings::Settings;
use self::shortlist::Shortlist;
use self::sketching::Sketcher;
pub use self::slots::MAX_NEIGHBOURS;
use self::slots::PeerSlot;
pub use self::stats::{GossipStats, PeerStats};
use self::sync::PoolSync;
use self::ticker::Ticker;
use crate::intake::Verdict;
use crate::{CloseReason, Peer};

/// One node's gossip.
pub struct Gossip {
    common: Common,
    announcer: Announcer,
    downloads: Downloads,
    eager: Eager,
    serving: Serving,
    shortlist: Shortlist,
    sync: PoolSync,
    routes: Routes,
    ticker: Ticker,
    rng: ChaCha12Rng,
}

impl Gossip {
    /// Starts with no neighbours. `seed` must be secret.
    pub fn new(settings: Settings, is_builder: bool, seed: [u8; 32], now: Moment) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        let period = Duration::from_millis(settings.tick_ms.max(1));
        Self {
            ticker: Ticker::new(period, now + period.mul_f64(rng.random())),
            common: Common {
                neighbours: Neighbours::new(now),
                inventory: Inventory::new(rng.random(), now),
                sketcher: Sketcher::default(),
                is_flood: false,
                stats: GossipStats::default(),
            },
            announcer: Announcer::new(is_builder, now),
            downloads: Downloads::new(&settings, rng.random()),
            eager: Eager::new(now),
            serving: Serving::new(now),
            shortlist: Shortlist::new(now),
            sync: PoolSync::new(now),
            routes: Routes::new(is_builder),
            rng,
        }
    }

    /// A gossip link has been greeted.
    pub fn handle_peer_up(&mut self, peer: &Peer, cx: &mut Context<'_>) {
        let (salt, now) = (Salt(self.rng.random()), cx.clock.now);
        let Some(slot) = self.common.neighbours.insert(peer, salt, now) else {
            return cx.outbox.close(peer.link, CloseReason::Unwanted("too many gossip links"));
        };
        let neighbour = &self.common.neighbours[slot];
        cx.outbox.send(peer.link, GossipMessage::Open(salt));
        self.announcer.add_peer(slot, &self.common, cx);
        self.downloads.add_peer(slot, peer.link, neighbour.is_stranger());
        self.eager.add_peer(slot);
        self.serving.add_peer(slot, neighbour.is_stranger(), now);
        self.shortlist.add_peer(slot);
        self.sync.add_peer(slot, now);
        self.routes.add_peer(slot, &self.common, cx.outbox);
    }

    /// A link is gone, whether or not it was ours. What it owed is asked of others at once.
    pub fn handle_peer_down(&mut self, link: LinkId, cx: &mut Context<'_>) {
        let Some(slot) = self.common.neighbours.slot_of(link) else { return };
        self.common.neighbours.remove(slot);
        self.announcer.remove_peer(slot);
        self.downloads.remove_peer(slot);
        self.eager.remove_peer(slot);
        self.serving.remove_peer(slot);
        self.shortlist.remove_peer(slot);
        self.sync.remove_peer(slot);
        self.routes.remove_peer(slot);
        self.work(cx);
    }

    /// A message has arrived on a link.
    pub fn handle_message(&mut self, link: LinkId, message: GossipMessage, cx: &mut Context<'_>) {
        let Some(slot) = self.common.neighbours.slot_of(link) else { return };
        self.common.neighbours.charge(slot, unasked_bytes(&message), cx.clock.now);
        if let Err(offence) = self.dispatch(slot, message, cx) {
            cx.outbox.close(link, CloseReason::Misbehaved(offence));
        }
        self.work(cx);
        self.common.stats.pauses += u64::from(self.pause_if_due(slot, self.ticker.period, cx));
    }

    /// The intake has judged packages that came by gossip.
    pub fn handle_verdicts(&mut self, verdicts: Vec<Verdict>, cx: &mut Context<'_>) {
        let prefixes = verdicts.iter().map(|it| prefix_of(it.target.txid()));
        self.downloads.tracker.prefetch_requests(prefixes.clone());
        self.common.inventory.recent.prefetch(prefixes, drop);
        for verdict in verdicts {
            self.downloads.handle_verdict(verdict, &mut self.common, cx);
        }
        self.work(cx);
    }

    /// Follows one change of the pool, whatever caused it.
    pub fn handle_pool_change(&mut self, change: &Change, now: Moment) {
        self.announcer.handle_pool_change(change, &mut self.common.inventory);
        self.eager.handle_pool_change(change);
        self.common.sketcher.handle_pool_change(change);
        self.common.inventory.handle_pool_change(change);
        self.ticker.wake(now);
    }

    /// The tip has moved, so what was refused may now be acceptable.
    pub fn handle_tip_change(&mut self, is_reorganization: bool, cx: &mut Context<'_>) {
        self.common.inventory.handle_tip_change(is_reorganization, cx.clock.now);
        self.announcer.handle_tip_change();
        self.sync.handle_tip_change(is_reorganization, &self.common, cx);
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
        for slot in links.iter().filter_map(|link| self.common.neighbours.slot_of(*link)) {
            self.sync.note_missed(slot, now);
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
        self.sync.tell_of_branch(sync::digest(tip), &self.common, cx);
    }

    /// A payment that has just entered the pool has left through a carrier. No neighbour is told of it until one
    /// offers it to us, or `until`. That is not worth the wait while most of our peers fail to deliver.
    pub fn hide(&mut self, payment: &Tx, pool: &Pool, until: Moment, now: Moment) {
        if let Some(key) = pool.key_of(&payment.txid()).filter(|_| !self.eager.is_besieged) {
            self.common.inventory.hidden.insert(Fingerprint::of(payment), (key, until));
            self.common.sketcher.set_digest(key, 0);
            self.ticker.wake(now);
        }
    }

    /// The links that lead to a builder, best first.
    pub fn routes(&self) -> &[LinkId] {
        &self.routes.links
    }

    /// A local wallet has submitted these, so they are put first if the pool is being flooded.
    pub fn note_own(&mut self, txs: &[Tx], now: Moment) {
        for tx in txs {
            self.announcer.note_own(tx.txid(), now);
            self.shortlist.note_own(tx, now);
        }
    }

    /// Lets shortlists rank these by their true way, which shows all but strangers that they are this node's own.
    pub fn show_own(&mut self, txs: &[Tx], now: Moment) {
        txs.iter().for_each(|tx| self.shortlist.show_own(tx, now));
    }

    /// Offers a pooled transaction's chunk to every neighbour once more.
    pub fn reoffer(&mut self, key: TxKey, pool: &Pool, now: Moment) {
        self.announcer.reoffer(key, pool, &mut self.common.inventory);
        self.ticker.wake(now);
    }

    /// As [`reoffer`](Self::reoffer), once the neighbours have had time to reach our new tip. Until
    /// then they may have these in a block that we have undone, and would download them again.
    pub fn remind(&mut self, keys: impl Iterator<Item = TxKey>) {
        self.announcer.remind(keys);
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next wanted.
    pub fn poll_timeout(&self) -> Moment {
        let has_work = self.downloads.has_work() || self.announcer.has_due();
        let due = self.serving.poll_timeout().min(self.eager.poll_timeout());
        if has_work { Moment::START } else { self.ticker.next.min(due) }
    }

    /// When the next announcements go out.
    pub fn next_tick(&self) -> Moment {
        self.ticker.next
    }

    /// Does a slice of what is due.
    pub fn handle_timeout(&mut self, cx: &mut Context<'_>) {
        if cx.clock.now >= self.eager.poll_timeout().min(self.ticker.next) {
            self.eager.send(&mut self.common, cx);
        }
        let is_tick = cx.clock.now >= self.ticker.next;
        if is_tick {
            self.tick(cx);
        }
        if is_tick || self.announcer.has_due() {
            let credit = |slot, bytes| self.serving.credit(slot, bytes);
            self.announcer.send(&mut self.common, cx, credit);
            if !self.announcer.has_due() {
                self.serving.offer_again(&mut self.common, cx);
                let credit = |slot, bytes| self.serving.credit(slot, bytes);
                self.shortlist.answer(&mut self.common, cx, credit);
            }
        }
        self.serving.handle_timeout(&mut self.common, cx);
        self.work(cx);
    }

    /// Totals since the start.
    pub fn stats(&self) -> &GossipStats {
        &self.common.stats
    }

    /// How much longer peers are given because this node's own ticks run late: at most two seconds.
    pub fn grace(&self) -> Duration {
        self.downloads.tracker.grace()
    }

    /// What the peer on a gossip link has brought, and cost.
    pub fn peer_stats(&self, link: LinkId) -> Option<PeerStats> {
        self.common.neighbours.slot_of(link).map(|slot| self.common.neighbours[slot].stats)
    }

    fn dispatch(
        &mut self,
        slot: PeerSlot,
        message: GossipMessage,
        cx: &mut Context<'_>,
    ) -> Result<(), &'static str> {
        let (common, now) = (&mut self.common, cx.clock.now);
        match (common.neighbours[slot].their_salt, message) {
            (None, GossipMessage::Open(salt)) => {
                common.neighbours[slot].their_salt = Some(salt);
                self.sync.ask([slot], common, cx);
            }
            (None, _) | (Some(_), GossipMessage::Open(_)) => return Err("gossip must open once"),
            (_, GossipMessage::Floor { sat_per_kvb }) => {
                common.neighbours[slot].floor_sat_per_kvb = sat_per_kvb;
            }
            (_, GossipMessage::Route { hops, millis }) => {
                self.routes.handle_claim(slot, Route { millis, hops });
            }
            (_, GossipMessage::Announce { again, offers }) => {
                let source = if again { Source::Again } else { Source::Fresh };
                self.take_offers(slot, &offers, source, cx);
            }
            (_, GossipMessage::Behind) => self.shortlist.handle_behind(slot),
            (_, GossipMessage::Shortlist(offers)) => {
                self.take_offers(slot, &offers, Source::Shortlist, cx)
            }
            (_, GossipMessage::Page { end, offers }) => self.take_page(slot, end, &offers, cx)?,
            (_, GossipMessage::Deliver(packages)) => {
                self.downloads.handle_deliveries(slot, packages, common, cx)?;
            }
            (_, GossipMessage::Invite(bytes)) => self.eager.handle_invitation(slot, bytes.value()),
            (_, GossipMessage::Eager(packages)) => {
                self.eager.admit(slot, packages.iter().map(|it| bytes_of(&it.1)).sum())?;
                if cx.is_ready {
                    self.downloads.handle_eager(slot, packages, common, cx)?;
                } else {
                    self.sync.note_missed(slot, now);
                }
            }
            (_, GossipMessage::Push(package)) => match package.last().cloned() {
                None => return Err("an empty push"),
                Some(_) if !cx.is_ready => self.sync.note_missed(slot, now),
                Some(target) => self.downloads.handle_push(slot, (&target, package), common, cx),
            },
            (_, GossipMessage::Fetch { whole_chunks: whole_chunk, ids }) => {
                let requests = ids.into_iter().map(|id| PackageRequest::Fetch { id, whole_chunk });
                self.serving.request_packages(slot, requests, common, cx);
            }
            (_, GossipMessage::Complete { id, scope, have }) => {
                let request = PackageRequest::Complete(Box::new((id, scope, have)));
                self.serving.request_packages(slot, [request].into_iter(), common, cx);
            }
            (_, GossipMessage::SyncPool { start, limit, height, sketch }) => {
                let request = ListRequest::Page { start, limit, height, sketch };
                self.serving.request_list(slot, request);
            }
            (_, GossipMessage::Vacant(coins)) => {
                if self.routes.is_ahead(slot, common) {
                    cx.pool.note_vacant_ahead(&coins);
                }
                self.serving.request_list(slot, ListRequest::Spenders(coins));
            }
            (_, GossipMessage::Undone { tip }) => self.sync.handle_undone(slot, tip, cx),
        }
        self.ticker.wake(now);
        Ok(())
    }

    fn take_page(
        &mut self,
        slot: PeerSlot,
        end: PageEnd,
        offers: &[Offer],
        cx: &Context<'_>,
    ) -> Result<(), &'static str> {
        let least = refill::least_in_next_block(cx.pool);
        self.sync.handle_page(slot, (end, least), &self.common, &mut self.rng, cx.clock.now)?;
        self.take_offers(slot, offers, Source::Sync, cx);
        Ok(())
    }

    fn take_offers(&mut self, slot: PeerSlot, offers: &[Offer], source: Source, cx: &Context<'_>) {
        self.common.stats.offers += offers.len() as u64;
        if cx.is_ready {
            self.downloads.handle_offers(slot, (offers, source), &mut self.common, cx);
        } else {
            self.sync.note_missed(slot, cx.clock.now);
        }
    }

    /// Stops reading a peer that is in debt or has too much waiting here, and says whether it did. A pause
    /// that is `longer` than the debt lets the peer's messages be read in batches.
    fn pause_if_due(&self, slot: PeerSlot, longer: Duration, cx: &mut Context<'_>) -> bool {
        let debt = self.common.neighbours.debt(slot, cx.clock.now);
        let is_due = !debt.is_zero() || self.is_overfull(slot);
        if is_due {
            cx.outbox.pause(self.common.neighbours[slot].link, cx.clock.now + debt + longer);
        }
        is_due
    }

    fn is_overfull(&self, slot: PeerSlot) -> bool {
        self.serving.is_overfull(slot) || self.downloads.tracker.is_overfull(slot)
    }

    /// Sends what the last event has made ready, or a slice of it.
    fn work(&mut self, cx: &mut Context<'_>) {
        self.downloads.work(&mut self.common, cx);
        if self.downloads.tracker.has_active_requests() {
            self.ticker.wake(cx.clock.now);
        }
    }

    fn tick(&mut self, cx: &mut Context<'_>) {
        let (common, now) = (&mut self.common, cx.clock.now);
        self.downloads.recall_premature(common, cx.forks);
        let tracker = &mut self.downloads.tracker;
        let silent = tracker.tick(now, (now - self.ticker.next, cx.is_tip_late), |slot, late| {
            common.neighbours[slot].stats.timeouts += late;
            common.stats.timeouts += late;
        });
        for link in silent.iter().map(|slot| common.neighbours[slot].link) {
            cx.outbox.close(link, CloseReason::Unwanted("does not answer requests"));
        }
        let (overflowed, offers_shed) = tracker.take_shed();
        common.stats.offers_shed += offers_shed;
        overflowed.iter().for_each(|slot| self.sync.note_missed(slot, now));

        self.serving.is_behind = tracker.is_behind();
        self.eager.tick(tracker, common, cx);
        self.shortlist.tick(|slot| tracker.has_queue(slot), &self.routes, common, cx);
        let questions_bytes = self.announcer.tick(self.serving.is_busy(), common, cx);
        self.serving.tick(questions_bytes, now);
        self.sync.ask_about_vacancies(common, cx);
        let idle = common.neighbours.slots().iter().filter(|slot| !tracker.has_queue(*slot));
        self.sync.ask(idle, common, cx);
        let link = |slot| (self.sync.round_trip(slot), tracker.is_prompt(slot, now));
        self.routes.choose(link, common, cx.outbox);
        common.inventory.age(now);
        let mut is_busy = tracker.is_busy()
            || common.neighbours.slots().iter().any(|slot| tracker.has_queue(slot))
            || self.announcer.is_busy()
            || self.sync.is_busy()
            || self.serving.is_busy();
        // Otherwise it could add a message after each pause, faster than its queue drains.
        for slot in self.common.neighbours.slots().iter().filter(|slot| self.is_overfull(*slot)) {
            is_busy |= self.pause_if_due(slot, 2 * self.ticker.period, cx);
        }
        self.ticker.rest(is_busy, now);
    }

    #[cfg(test)]
    fn assert_invariants(&self) {
        self.downloads.assert_invariants();
        self.serving.assert_invariants();
    }
}

/// What a message is charged. Answers are bounded by our own requests, and requests are metered by
/// `serving`.
fn unasked_bytes(message: &GossipMessage) -> u64 {
    match message {
        GossipMessage::Deliver(packages) if !packages.is_empty() => 0,
        GossipMessage::Eager(packages) if !packages.is_empty() => 0,
        GossipMessage::Fetch { ids, .. } if !ids.is_empty() => 0,
        GossipMessage::Complete { .. } | GossipMessage::Page { .. } => 0,
        GossipMessage::Push(package) => MESSAGE_COST_BYTES + bytes_of(package),
        _ => MESSAGE_COST_BYTES,
    }
}
