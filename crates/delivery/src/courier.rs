//! The direct way: the node's parcels, and its routes to the builders.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use ferro_chain::Txid;
use ferro_pool::Refusal;
use ferro_wire::courier::{BuilderSet, CourierMessage, ParcelId};
use ferro_wire::heartbeat::BuilderStatus;
use ferro_wire::{Contact, LinkId, Moment, NodeId};
use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, index};
use rand::{Rng, SeedableRng};

use super::dialer::{Dialer, Need};
use super::parcel::{Parcel, includes};
use super::rounds::PERIODS;
use super::route::{CourierStats, Route, RouteContext};
use super::{Contents, Settings};
use ferro_relay::childless;
use ferro_relay::{CloseReason, Outbox};

/// The links that are kept for good.
const STANDING: usize = 3;
/// How long a parcel that has confirmed is kept for a builder that has not answered.
const CONFIRMED_KEPT_FOR: Duration = Duration::from_secs(300);
/// Bounds those parcels while a builder is dead: about 20,000 rescues. The oldest go first.
const CONFIRMED_BYTES: u64 = 16 << 20;

/// Carries one node's packages to the builders, and keeps their answers.
#[derive(Debug)]
pub struct Courier {
    builders: Vec<(Contact, BuilderSet)>,
    /// One for each builder, from the first time that links are needed.
    routes: Vec<Route>,
    /// The routes whose links are kept for good, so that no dial shows when a payment was made.
    standing: Vec<usize>,
    parcels: BTreeMap<ParcelId, Parcel>,
    /// The builders that some parcel has been for, since there were none.
    in_use: BuilderSet,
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
    /// Those that have lately refused it, with their reasons.
    pub refusing: Vec<(NodeId, Refusal)>,
}

/// A builder's last answer about a parcel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BuilderRefusal {
    /// Who gave it.
    pub builder: NodeId,
    /// Why it refused.
    pub refusal: Refusal,
    /// How long ago.
    pub age: Duration,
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
    /// A courier to `builders`, each with its bit, among which the node itself must not be.
    pub fn new(
        settings: &Settings,
        builders: Vec<(Contact, BuilderSet)>,
        seed: u64,
        now: Moment,
    ) -> Self {
        let warm_for = Duration::from_secs(settings.warm_s);
        let builders = if settings.enabled { builders } else { Vec::new() };
        let standing = if settings.when_gossip_fails { STANDING.min(builders.len()) } else { 0 };
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            standing: index::sample(&mut rng, builders.len(), standing).into_vec(),
            builders,
            routes: Vec::new(),
            parcels: BTreeMap::new(),
            in_use: 0,
            free_places: Vec::new(),
            confirmed: VecDeque::new(),
            confirmed_bytes: 0,
            warm_for,
            warm_until: settings.warm_from_start.then_some(now + warm_for),
            is_active: true,
            next_timeout: now,
            stats: CourierStats::default(),
            rng,
        }
    }

    /// Sends a package to every builder that does not hold it, now, and keeps it there.
    pub fn send(&mut self, id: ParcelId, contents: Contents, outbox: &mut Outbox, now: Moment) {
        self.warm_until = Some(now + self.warm_for);
        self.insert(id, contents, BuilderSet::MAX);
        self.offer(id, Route::offer_at_once, outbox, now);
    }

    /// The same for a payment, and only for these builders. Gossip may have brought it to them, so they are asked
    /// first unless it is new, and in a burst of those.
    pub fn send_payment(
        &mut self,
        (id, contents): (ParcelId, Contents),
        builders: BuilderSet,
        is_new: bool,
        outbox: &mut Outbox,
        now: Moment,
    ) {
        self.insert(id, contents, builders);
        if is_new { self.offer(id, Route::offer_payment, outbox, now) } else { self.ask_after(id) }
    }

    /// Takes charge of a package that the builders may well have, or gives a parcel new contents. They are asked first.
    pub fn resume(&mut self, id: ParcelId, contents: Contents) {
        self.insert(id, contents, if self.carries(id) { 0 } else { BuilderSet::MAX });
        self.ask_after(id);
    }

    fn offer(
        &mut self,
        id: ParcelId,
        offer: fn(&mut Route, ParcelId, usize),
        outbox: &mut Outbox,
        now: Moment,
    ) {
        self.open_routes(now);
        for index in 0..self.routes.len() {
            let route = &mut self.routes[index];
            let parcel = self.parcels.get(&id).filter(|parcel| parcel.is_for(route.answers.bit));
            match parcel.map(|parcel| route.answers.holds(parcel, now)) {
                Some(false) => offer(route, id, self.parcels.len()),
                Some(true) => route.rounds.add(id, self.parcels.len()),
                None => {}
            }
            self.drive(index, outbox, now);
        }
    }

    fn ask_after(&mut self, id: ParcelId) {
        for route in self.routes.iter_mut().filter(|route| route.dialer.link().is_some()) {
            route.rounds.add(id, self.parcels.len());
        }
        self.next_timeout = Moment::START;
    }

    /// Offers a parcel again to the builders that refused it, because it may be acceptable now.
    pub fn retry(&mut self, id: ParcelId) {
        let Some(parcel) = self.parcels.get(&id) else { return };
        for route in self.routes.iter_mut().filter(|route| !route.answers.was_held(parcel)) {
            route.offer_after_rest(id);
            self.next_timeout = self.next_timeout.min(route.poll_timeout());
        }
    }

    /// Stops looking after a parcel.
    pub fn forget(&mut self, id: ParcelId) {
        let Some(parcel) = self.parcels.remove(&id) else { return };
        self.routes.iter_mut().for_each(|route| route.forget(id, &parcel));
        self.free_places.push(parcel.place);
        if self.parcels.is_empty() {
            (self.in_use, self.next_timeout) = (0, Moment::START);
        }
    }

    /// A parcel has confirmed on our chain. It is still kept for builders that have not answered:
    /// one may be on another branch, and would otherwise get it only along with our whole block.
    pub fn handle_confirmed(&mut self, id: ParcelId, now: Moment) {
        let Some(parcel) = self.parcels.get_mut(&id) else { return };
        parcel.is_confirmed = true;
        if self.routes.iter().all(|route| route.answers.is_done(id, parcel)) {
            return self.forget(id);
        }
        self.confirmed_bytes += parcel.contents.cost_bytes();
        self.confirmed.push_back((id, now + CONFIRMED_KEPT_FOR));
        self.drop_confirmed(now);
    }

    /// A wallet is using the node, so open links stay open. Closed ones are not dialled: that would
    /// tell the builders when, and so where, a payment without the courier began.
    pub fn keep_warm(&mut self, now: Moment) {
        if self.warm_until.is_some() || !self.parcels.is_empty() {
            self.warm_until = Some(now + self.warm_for);
        }
    }

    /// A package may come at any moment, so links are opened.
    pub fn warm_up(&mut self, now: Moment) {
        if self.warm_until.replace(now + self.warm_for).is_none() {
            self.next_timeout = now;
        }
    }

    /// A wallet wants to know the builders' tips, so links that are wanted come back soon.
    pub fn seek_tips(&mut self) {
        self.routes.iter_mut().for_each(|route| route.dialer.shorten_wait());
        self.next_timeout = Moment::START;
    }

    /// Turns dialling off, or on again.
    pub fn set_active(&mut self, is_active: bool) {
        self.is_active = is_active;
        self.routes.iter_mut().for_each(|route| route.dialer.hurry());
        self.next_timeout = Moment::START;
    }

    /// A block has arrived, so the builders' pools have changed, and a round need not wait.
    pub fn handle_block(&mut self) {
        self.routes.iter_mut().for_each(|route| route.rounds.start());
        self.next_timeout = Moment::START;
    }

    /// A link is up, whether or not it is ours.
    pub fn handle_peer_up(&mut self, link: LinkId, outbox: &mut Outbox, now: Moment) {
        let Some(index) = self.route_of(link) else { return };
        if self.routes[index].lane.dialer.owns(link) {
            self.routes[index].lane.dialer.handle_up(link);
            return self.drive(index, outbox, now);
        }
        if let Some(old) = self.routes[index].dialer.handle_up(link) {
            outbox.close(old, CloseReason::Unwanted("a parcel is stuck on the link"));
            self.routes[index].handle_link_down(self.parcels.len());
        }
        self.routes[index].rounds.hurry(self.parcels.len());
        self.drive(index, outbox, now);
    }

    /// The other end said goodbye: it is full, and wants the place for someone else.
    pub fn handle_dismissal(&mut self, link: LinkId) {
        if let Some(index) = self.route_of(link) {
            let Route { dialer, lane, .. } = &mut self.routes[index];
            if dialer.owns(link) { dialer } else { &mut lane.dialer }.handle_dismissal();
        }
    }

    /// A link is gone, or a dial failed, whether or not it was ours.
    pub fn handle_peer_down(&mut self, link: LinkId, now: Moment) {
        let Some(index) = self.route_of(link) else { return };
        if self.routes[index].lane.dialer.owns(link) {
            self.routes[index].lane.dialer.handle_down(link, now, &mut self.rng);
        } else if self.routes[index].dialer.handle_down(link, now, &mut self.rng) {
            self.routes[index].handle_link_down(self.parcels.len());
            // Another builder may be easier to reach.
            let others = (0..self.routes.len()).filter(|it| !self.standing.contains(it));
            if let Some(at) = self.standing.iter().position(|it| *it == index)
                && let Some(other) = others.choose(&mut self.rng)
            {
                self.standing[at] = other;
            }
        }
        self.next_timeout = Moment::START;
    }

    /// Takes what a ready builder has said of itself on a link that we dialled.
    pub fn handle_status(
        &mut self,
        link: LinkId,
        status: &BuilderStatus,
        outbox: &mut Outbox,
        now: Moment,
    ) {
        let Some(index) = self.route_of(link) else { return };
        if self.routes[index].fellows.replace(status.fellows) != Some(status.fellows) {
            self.next_timeout = Moment::START;
        }
        self.routes[index].handle_tip(status.tip, &self.parcels);
        self.routes[index].handle_floor(status.report.floor.into());
        self.drive(index, outbox, now);
    }

    /// Takes a message from a builder that we dialled.
    pub fn handle_message(
        &mut self,
        link: LinkId,
        message: CourierMessage,
        outbox: &mut Outbox,
        now: Moment,
    ) -> Vec<News> {
        let Some(index) = self.route_of(link) else { return Vec::new() };
        let at = RouteContext { parcels: &self.parcels, stats: &mut self.stats, outbox, now };
        let mut changed = Vec::new();
        match message {
            CourierMessage::Receipt(id, answer) => {
                changed.extend(self.routes[index].handle_receipt(id, answer, &at).then_some(id));
            }
            CourierMessage::Checked(answer) => {
                changed = self.routes[index].handle_checked(answer, &at)
            }
            CourierMessage::Notice(id) => {
                self.stats.notices += 1;
                if let Some(parcel) = self.parcels.get(&id) {
                    self.routes[index].handle_notice(id, parcel);
                }
            }
            CourierMessage::SlowDown(span) => self.routes[index].repeats.slow_down(span, now),
            CourierMessage::Paused(span) => self.routes[index].repeats.note_pause(span, now),
            CourierMessage::Offer(..) | CourierMessage::Check(_) => {
                outbox.close(link, CloseReason::Misbehaved("a builder sent a parcel"));
            }
        }
        self.drive(index, outbox, now);
        changed.into_iter().filter_map(|id| self.news(id, &self.routes[index])).collect()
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

    /// What the builders have said about a parcel, as far as that still counts.
    pub fn receipts(&self, id: ParcelId, now: Moment) -> Receipts {
        let refusal = |route: &Route| {
            Some((route.dialer.contact.id, route.answers.refusal(id, now)?.clone()))
        };
        Receipts {
            holding: self.holding(id, now),
            refusing: self.routes.iter().filter_map(refusal).collect(),
        }
    }

    /// The builders whose last answer about a parcel was a refusal, however long ago.
    pub fn refusals(&self, id: ParcelId, now: Moment) -> Vec<BuilderRefusal> {
        let of = |route: &Route| {
            let (refusal, age) = route.answers.standing_refusal(id, now)?;
            Some(BuilderRefusal { builder: route.dialer.contact.id, refusal: refusal.clone(), age })
        };
        self.routes.iter().filter_map(of).collect()
    }

    /// The number of builders that it may dial.
    pub fn builder_count(&self) -> usize {
        self.builders.len()
    }

    /// How many of them it wants a link to now.
    pub fn wanted_links(&self) -> usize {
        (0..self.routes.len()).filter(|index| self.need(*index) != Need::None).count()
    }

    /// The number of builders that a link is open to.
    pub fn links(&self) -> usize {
        self.routes.iter().filter(|route| route.dialer.link().is_some()).count()
    }

    /// The open links to these builders, each with its builder's bit.
    pub(crate) fn links_to(&self, builders: BuilderSet) -> Vec<(BuilderSet, LinkId)> {
        let routes = self
            .routes
            .iter()
            .filter(|route| route.answers.bit & builders != 0 && route.answers.is_greeted());
        routes.filter_map(|route| Some((route.answers.bit, route.dialer.link()?))).collect()
    }

    /// The builders that hold a parcel, and those that refuse it, as far as their answers still count.
    pub(crate) fn answers(&self, id: ParcelId, now: Moment) -> [BuilderSet; 2] {
        let Some(parcel) = self.parcels.get(&id) else { return [0; 2] };
        let [mut holding, mut refusing] = [0; 2];
        for Route { answers, .. } in &self.routes {
            if answers.holds(parcel, now) {
                holding |= answers.bit;
            } else if answers.refusal(id, now).is_some() {
                refusing |= answers.bit;
            }
        }
        [holding, refusing]
    }

    /// Both of those.
    pub(crate) fn answered(&self, id: ParcelId, now: Moment) -> BuilderSet {
        self.answers(id, now).into_iter().sum()
    }

    /// Those of an unconfirmed parcel.
    pub(crate) fn contents(&self, id: ParcelId) -> Option<&Contents> {
        self.parcels.get(&id).filter(|parcel| !parcel.is_confirmed).map(|parcel| &parcel.contents)
    }

    /// The unconfirmed parcels, best first, from the start or after `last`.
    pub(crate) fn open_after(&self, last: Option<ParcelId>) -> impl Iterator<Item = ParcelId> {
        let rest =
            self.parcels.range((last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        rest.filter(|(_, parcel)| !parcel.is_confirmed).map(|(id, _)| *id)
    }

    /// Whether it could take a parcel to any of these builders, and does not yet.
    pub(crate) fn leaves_out(&self, id: ParcelId, builders: BuilderSet) -> bool {
        let others = builders & !self.parcels.get(&id).map_or(0, |parcel| parcel.builders);
        self.builders.iter().any(|(_, bit)| bit & others != 0)
    }

    /// Whether a payment can come to go by it.
    pub fn may_take_payments(&self) -> bool {
        !self.standing.is_empty()
    }

    /// Whether it has no parcel.
    pub(crate) fn is_idle(&self) -> bool {
        self.parcels.is_empty()
    }

    /// Whether it has this parcel.
    pub fn carries(&self, id: ParcelId) -> bool {
        self.parcels.contains_key(&id)
    }

    /// Totals since the start.
    pub fn stats(&self) -> CourierStats {
        self.stats
    }

    /// A parcel that it has already stays for the builders that it was for, too.
    fn insert(&mut self, id: ParcelId, contents: Contents, mut builders: BuilderSet) {
        if self.builders.is_empty() || !contents.fits() {
            return self.forget(id);
        }
        if let Some(old) = self.parcels.get_mut(&id) {
            old.builders |= builders;
            builders = old.builders;
        }
        self.in_use |= builders;
        let unused = self.parcels.len();
        let place = match self.parcels.get(&id) {
            Some(old) if old.contents == contents => return,
            Some(old) => {
                // Whoever held more still holds this. Any other answer was about something else.
                let is_part = contents.txs.iter().all(|tx| old.contents.txs.contains(tx));
                let routes = self.routes.iter_mut().map(|route| &mut route.answers);
                routes
                    .filter(|it| !(is_part && it.was_held(old)))
                    .for_each(|it| it.forget(id, old));
                old.place
            }
            None => self.free_places.pop().unwrap_or(unused),
        };
        self.parcels.insert(id, Parcel { contents, place, is_confirmed: false, builders });
    }

    /// Forgets the oldest confirmed parcels, for as long as they are delivered, too old or too many.
    fn drop_confirmed(&mut self, now: Moment) {
        while let Some(&(id, until)) = self.confirmed.front() {
            let (parcel, mut all) =
                (&self.parcels[&id], self.routes.iter().map(|route| &route.answers));
            let is_owed =
                all.any(|answers| parcel.is_for(answers.bit) && !answers.was_held(parcel));
            if is_owed && now < until && self.confirmed_bytes <= CONFIRMED_BYTES {
                self.next_timeout = self.next_timeout.min(until);
                return;
            }
            self.confirmed_bytes -= self.parcels[&id].contents.cost_bytes();
            self.confirmed.pop_front();
            self.forget(id);
        }
    }

    fn open_routes(&mut self, now: Moment) {
        let is_needed =
            self.warm_until.is_some() || !self.standing.is_empty() || !self.parcels.is_empty();
        if self.routes.is_empty() && is_needed {
            let route = |&(contact, bit): &(Contact, _)| {
                let dialer = Dialer::new(contact, self.builders.len(), now, &mut self.rng);
                let period = self.rng.random_range(PERIODS[0]..PERIODS[1]);
                Route::new(dialer, bit, period, now)
            };
            self.routes = self.builders.iter().map(route).collect();
        }
    }

    fn drive(&mut self, index: usize, outbox: &mut Outbox, now: Moment) {
        let need = self.need(index);
        let route = &mut self.routes[index];
        route.dialer.act(need, now, outbox);
        let expects_rescues =
            self.warm_until.is_some() && self.is_active && route.fellows.is_some();
        let lane_need = if expects_rescues { Need::Standing } else { Need::None };
        route.lane.dialer.act(lane_need, now, outbox);
        route.send(&mut RouteContext {
            parcels: &self.parcels,
            stats: &mut self.stats,
            outbox,
            now,
        });
        let timeout = route.poll_timeout().min(route.dialer.poll_timeout(need));
        self.next_timeout =
            self.next_timeout.min(timeout).min(route.lane.dialer.poll_timeout(lane_need));
    }

    /// The news, if any, in the changed answer of one builder.
    fn news(&self, id: ParcelId, route: &Route) -> Option<News> {
        let parcel = self.parcels.get(&id)?;
        let refusal =
            route.answers.last_refusal(id).map(|it| (route.dialer.contact.id, it.clone()));
        let is_delivered =
            route.answers.was_held(parcel) && self.ever_holding(parcel) == self.enough();
        let news = |refusal| News { id, txid: childless(&parcel.contents.txs)[0], refusal };
        (refusal.is_some() || is_delivered).then(|| news(refusal))
    }

    /// The news of its delivery once more, if the receipts still bear that out.
    pub fn delivery(&self, id: ParcelId, now: Moment) -> Option<News> {
        let parcel =
            self.parcels.get(&id).filter(|_| self.holding(id, now) >= self.enough().max(1))?;
        Some(News { id, txid: childless(&parcel.contents.txs)[0], refusal: None })
    }

    fn enough(&self) -> usize {
        (self.routes.len() * 95).div_ceil(100)
    }

    fn holding(&self, id: ParcelId, now: Moment) -> usize {
        let count = |parcel| self.routes.iter().filter(|it| it.answers.holds(parcel, now)).count();
        self.parcels.get(&id).map_or(0, count)
    }

    /// The same, with the receipts that have expired.
    fn ever_holding(&self, parcel: &Parcel) -> usize {
        self.routes.iter().filter(|route| route.answers.was_held(parcel)).count()
    }

    fn need(&self, index: usize) -> Need {
        match self.warm_until {
            _ if !self.is_active => Need::None,
            _ if includes(self.in_use, self.builders[index].1) => Need::InUse,
            _ if self.standing.contains(&index) => Need::Standing,
            _ if self.is_apart(index) => Need::Listening,
            Some(_) => Need::Warm,
            None => Need::None,
        }
    }

    /// Whether most of the standing links' builders say that they have no gossip link to this one.
    fn is_apart(&self, index: usize) -> bool {
        let (_, bit) = self.builders[index];
        let lacks = |at: &&usize| self.routes[**at].fellows.is_some_and(|it| !it & bit != 0);
        2 * self.standing.iter().filter(lacks).count() > self.standing.len()
    }

    fn route_of(&self, link: LinkId) -> Option<usize> {
        self.routes.iter().position(|route| route.dialer.owns(link) || route.lane.dialer.owns(link))
    }
}
