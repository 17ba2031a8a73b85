//! The sending end: the node's parcels, and its routes to the builders.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{Tx, Txid};
use ferro_pool::Refusal;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::dialer::Need;
use super::message::MAX_PARCEL_TXS;
use super::parcel::Parcel;
use super::parcel::offer_cost_bytes;
use super::route::CourierStats;
use super::route::{Route, RouteContext};
use super::{CourierMessage, ParcelId, Settings};
use crate::parts::childless;
use crate::wire::MAX_MESSAGE_BYTES;
use crate::{CloseReason, Contact, LinkId, Moment, NodeId, Outbox};

/// How long a parcel that has confirmed is kept for a builder that has not answered.
const CONFIRMED_KEPT_FOR: Duration = Duration::from_secs(300);
/// Bounds those parcels while a builder is dead: about 20,000 rescues. The oldest go first.
const CONFIRMED_BYTES: u64 = 16 << 20;

/// Carries one node's packages to the builders, and keeps their answers.
#[derive(Debug)]
pub struct Courier {
    builders: Vec<Contact>,
    /// One for each builder, from the first time that links are needed.
    routes: Vec<Route>,
    parcels: BTreeMap<ParcelId, Parcel>,
    free_places: Vec<usize>,
    /// The parcels that have confirmed and are still kept, oldest first, with when each goes.
    confirmed: VecDeque<(ParcelId, Moment)>,
    confirmed_bytes: u64,
    warm_for: Duration,
    /// Present while links are kept without any parcel.
    warm_until: Option<Moment>,
    is_active: bool,
    /// No later than the first timer of any route, so that asking costs nothing.
    next_timeout: Moment,
    stats: CourierStats,
    rng: SmallRng,
}

/// What the builders have said about one parcel. The rest have not answered, or cannot be reached.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipts {
    /// How many hold it.
    pub holding: usize,
    /// Those that refused it, with their reasons.
    pub refusing: Vec<(NodeId, Refusal)>,
}

/// A receipt that the parcel's owner will want to hear of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct News {
    /// The parcel.
    pub id: ParcelId,
    /// One of its childless transactions.
    pub txid: Txid,
    /// A builder that newly refuses it, and why. `None` means that 95% of them now hold it.
    pub refusal: Option<(NodeId, Refusal)>,
}

impl Courier {
    /// A courier to `builders`, among which the node itself must not be.
    pub fn new(settings: &Settings, builders: Vec<Contact>, seed: u64, now: Moment) -> Self {
        let warm_for = Duration::from_secs(settings.warm_s);
        Self {
            builders: if settings.enabled { builders } else { Vec::new() },
            routes: Vec::new(),
            parcels: BTreeMap::new(),
            free_places: Vec::new(),
            confirmed: VecDeque::new(),
            confirmed_bytes: 0,
            warm_for,
            warm_until: settings.warm_from_start.then_some(now + warm_for),
            is_active: true,
            next_timeout: now,
            stats: CourierStats::default(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Sends a package to every builder that does not hold it, now, and keeps it there.
    pub fn send(&mut self, id: ParcelId, txs: Arc<[Tx]>, outbox: &mut Outbox, now: Moment) {
        self.warm_until = Some(now + self.warm_for);
        self.insert(id, txs);
        self.open_routes(now);
        for index in 0..self.routes.len() {
            self.routes[index].offer_at_once(id);
            self.drive(index, outbox, now);
        }
    }

    /// Takes charge of a package that the builders may well have: they are asked first.
    pub fn resume(&mut self, id: ParcelId, txs: Arc<[Tx]>) {
        self.insert(id, txs);
        self.routes.iter_mut().for_each(Route::seek_missing_receipts);
        self.next_timeout = Moment::START;
    }

    /// Offers a parcel again to the builders that refused it, because it may be acceptable now.
    pub fn retry(&mut self, id: ParcelId) {
        let Some(parcel) = self.parcels.get(&id) else { return };
        for route in self.routes.iter_mut().filter(|route| !route.holds(parcel)) {
            route.offer_next_round(id);
            self.next_timeout = self.next_timeout.min(route.poll_timeout());
        }
    }

    /// Stops looking after a parcel.
    pub fn forget(&mut self, id: ParcelId) {
        let Some(parcel) = self.parcels.remove(&id) else { return };
        self.routes.iter_mut().for_each(|route| route.forget(id, &parcel));
        self.free_places.push(parcel.place);
        if self.parcels.is_empty() {
            self.next_timeout = Moment::START;
        }
    }

    /// A parcel has confirmed on our chain. It is still kept for builders that have not answered:
    /// one may be on another branch, and would otherwise get it only along with our whole block.
    pub fn handle_confirmed(&mut self, id: ParcelId, now: Moment) {
        let Some(parcel) = self.parcels.get_mut(&id) else { return };
        parcel.is_confirmed = true;
        if self.routes.iter().all(|route| route.holds(parcel) || route.refusal(id).is_some()) {
            return self.forget(id);
        }
        self.confirmed_bytes += offer_cost_bytes(&parcel.txs);
        self.confirmed.push_back((id, now + CONFIRMED_KEPT_FOR));
        self.drop_confirmed(now);
    }

    /// A wallet is using the node, so open links stay open. Closed ones are not dialled: that would
    /// tell the builders when, and so where, a payment without the courier began.
    pub fn keep_warm(&mut self, now: Moment) {
        if self.need() != Need::None {
            self.warm_until = Some(now + self.warm_for);
        }
    }

    /// Opens the links if they are closed, even those that a full builder closed, and keeps them open.
    pub fn warm_up(&mut self, now: Moment) {
        self.warm_until = Some(now + self.warm_for);
        self.routes.iter_mut().for_each(|route| route.dialer.expect_parcel());
        self.next_timeout = Moment::START;
    }

    /// Turns dialling off, or on again.
    pub fn set_active(&mut self, is_active: bool) {
        self.is_active = is_active;
        self.routes.iter_mut().for_each(|route| route.dialer.hurry());
        self.next_timeout = Moment::START;
    }

    /// A block has arrived, so the builders' pools have changed in ways that they may not report.
    pub fn handle_block(&mut self) {
        self.routes.iter_mut().for_each(|route| route.handle_block(self.parcels.len()));
        self.next_timeout = Moment::START;
    }

    /// A link is up, whether or not it is ours.
    pub fn handle_peer_up(&mut self, link: LinkId, outbox: &mut Outbox, now: Moment) {
        let Some(index) = self.route_of(link) else { return };
        if let Some(old) = self.routes[index].dialer.handle_up(link) {
            outbox.close(old, CloseReason::Unwanted("a new parcel is stuck on the link"));
            self.routes[index].handle_link_down();
        }
        self.drive(index, outbox, now);
    }

    /// The other end said goodbye: it is full, and wants the place for someone else.
    pub fn handle_dismissal(&mut self, link: LinkId) {
        if let Some(index) = self.route_of(link) {
            self.routes[index].dialer.handle_dismissal();
        }
    }

    /// A link is gone, or a dial failed, whether or not it was ours.
    pub fn handle_peer_down(&mut self, link: LinkId, now: Moment) {
        let Some(index) = self.route_of(link) else { return };
        if self.routes[index].dialer.handle_down(link, now, &mut self.rng) {
            self.routes[index].handle_link_down();
        }
        self.next_timeout = Moment::START;
    }

    /// Takes a message from a builder that we dialled.
    pub fn handle_message(
        &mut self,
        link: LinkId,
        message: CourierMessage,
        outbox: &mut Outbox,
        now: Moment,
    ) -> Option<News> {
        let index = self.route_of(link)?;
        let mut news = None;
        match message {
            CourierMessage::Receipt(id, answer) => {
                let at =
                    RouteContext { parcels: &self.parcels, stats: &mut self.stats, outbox, now };
                if self.routes[index].handle_receipt(id, answer, &at) {
                    news = self.news(id, &self.routes[index]);
                }
            }
            CourierMessage::Notice(id) => {
                self.stats.notices += 1;
                self.routes[index].handle_notice(id, self.parcels.get(&id)?);
            }
            CourierMessage::SlowDown(span) => self.routes[index].repeats.slow_down(span, now),
            CourierMessage::Paused(span) => self.routes[index].repeats.note_pause(span, now),
            CourierMessage::Prices(report) => self.routes[index].handle_floor(report.floor.into()),
            // Other parts of the node read these.
            CourierMessage::Arrivals(_) | CourierMessage::Tip(_) => {}
            CourierMessage::Offer(..)
            | CourierMessage::Ask(..)
            | CourierMessage::WantPrices
            | CourierMessage::WantArrivals(_) => {
                outbox.close(link, CloseReason::Misbehaved("a builder sent a parcel"));
            }
        }
        self.drive(index, outbox, now);
        news
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next wanted.
    pub fn poll_timeout(&self) -> Moment {
        self.next_timeout
    }

    /// Does what is due.
    pub fn handle_timeout(&mut self, outbox: &mut Outbox, now: Moment) {
        if now < self.next_timeout {
            return;
        }
        self.warm_until.take_if(|until| *until <= now);
        self.next_timeout = self.warm_until.unwrap_or(Moment::NEVER);
        self.drop_confirmed(now);
        self.open_routes(now);
        for index in 0..self.routes.len() {
            self.drive(index, outbox, now);
        }
    }

    /// What the builders have said about a parcel.
    pub fn receipts(&self, id: ParcelId) -> Receipts {
        let refusal = |route: &Route| Some((route.dialer.contact.id, route.refusal(id)?.clone()));
        Receipts {
            holding: self.holding(id),
            refusing: self.routes.iter().filter_map(refusal).collect(),
        }
    }

    /// How many of the best `count` parcels are held by fewer than half of the builders.
    pub fn poorly_held(&self, count: usize) -> usize {
        let is_poor = |id: &&ParcelId| 2 * self.holding(**id) < self.builders.len();
        self.parcels.keys().take(count).filter(is_poor).count()
    }

    /// The number of builders that it may dial.
    pub fn builder_count(&self) -> usize {
        self.builders.len()
    }

    /// The number of builders that a link is open to.
    pub fn links(&self) -> usize {
        self.routes.iter().filter(|route| route.dialer.link().is_some()).count()
    }

    /// Those links.
    pub fn open_links(&self) -> Vec<LinkId> {
        self.routes.iter().filter_map(|route| route.dialer.link()).collect()
    }

    /// Whether it has any parcel, delivered or not.
    pub fn is_carrying(&self) -> bool {
        !self.parcels.is_empty()
    }

    /// Totals since the start.
    pub fn stats(&self) -> CourierStats {
        self.stats
    }

    fn insert(&mut self, id: ParcelId, txs: Arc<[Tx]>) {
        // Only a deep reorganization makes a package this large, and no pool would take it whole.
        let fits =
            txs.len() <= MAX_PARCEL_TXS && offer_cost_bytes(&txs) <= MAX_MESSAGE_BYTES as u64;
        if self.builders.is_empty() || !fits {
            return;
        }
        let unused = self.parcels.len();
        let place = match self.parcels.get(&id) {
            Some(parcel) => parcel.place,
            None => self.free_places.pop().unwrap_or(unused),
        };
        self.parcels.insert(id, Parcel { txs, place, is_confirmed: false });
    }

    /// Forgets the oldest confirmed parcels, for as long as they are delivered, too old or too many.
    fn drop_confirmed(&mut self, now: Moment) {
        while let Some(&(id, until)) = self.confirmed.front() {
            let is_owed = self.holding(id) < self.routes.len();
            if is_owed && now < until && self.confirmed_bytes <= CONFIRMED_BYTES {
                self.next_timeout = self.next_timeout.min(until);
                return;
            }
            self.confirmed_bytes -= offer_cost_bytes(&self.parcels[&id].txs);
            self.confirmed.pop_front();
            self.forget(id);
        }
    }

    fn open_routes(&mut self, now: Moment) {
        if self.routes.is_empty() && (self.warm_until.is_some() || !self.parcels.is_empty()) {
            self.routes = self.builders.iter().map(|builder| Route::new(*builder, now)).collect();
        }
    }

    fn drive(&mut self, index: usize, outbox: &mut Outbox, now: Moment) {
        let need = self.need();
        let route = &mut self.routes[index];
        route.dialer.act(need, now, outbox);
        route.send(&mut RouteContext {
            parcels: &self.parcels,
            stats: &mut self.stats,
            outbox,
            now,
        });
        let timeout = route.poll_timeout().min(route.dialer.poll_timeout(need));
        self.next_timeout = self.next_timeout.min(timeout);
    }

    /// The news, if any, in the changed answer of one builder.
    fn news(&self, id: ParcelId, route: &Route) -> Option<News> {
        let parcel = self.parcels.get(&id)?;
        let refusal = route.refusal(id).map(|it| (route.dialer.contact.id, it.clone()));
        let enough = (self.routes.len() * 95).div_ceil(100);
        let is_news = refusal.is_some() || route.holds(parcel) && self.holding(id) == enough;
        is_news.then(|| News { id, txid: childless(&parcel.txs)[0], refusal })
    }

    fn holding(&self, id: ParcelId) -> usize {
        let count = |parcel| self.routes.iter().filter(|route| route.holds(parcel)).count();
        self.parcels.get(&id).map_or(0, count)
    }

    fn need(&self) -> Need {
        match (self.is_active, self.parcels.is_empty(), self.warm_until) {
            (false, ..) | (true, true, None) => Need::None,
            (true, true, Some(_)) => Need::Warm,
            (true, false, _) => Need::InUse,
        }
    }

    fn route_of(&self, link: LinkId) -> Option<usize> {
        self.routes.iter().position(|route| route.dialer.owns(link))
    }
}
