//! The direct way: the node's routes to the builders. The sender says what goes by them.

mod dialer;
mod gathering;
mod link;
mod pace;
mod repeats;
mod route;
mod stripe;
mod uplink;
mod window;

use std::time::Duration;

use ferro_relay::heartbeats::FRESH_FOR;
use ferro_relay::{CloseReason, Outbox};
use ferro_wire::carry::Finding;
use ferro_wire::courier::{Answer, BuilderSet, Checked, CourierMessage, ParcelId};
use ferro_wire::{Contact, LinkId, Moment};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, index};
use smallvec::SmallVec;

use self::dialer::{Dialer, Need};
use self::gathering::{Gathering, NewPackage};
use self::pace::Pace;
use self::route::Route;
use self::stripe::Stripe;
use self::uplink::Uplink;
use crate::Settings;
use crate::builders::FEW;
use crate::parcel::Parcels;
use crate::refusals::Prospect;

/// The links that are kept for good.
const STANDING: usize = 3;
/// A link with a large offer may be silent for this many times the [`Uplink::hold`].
const GRACE_HOLDS: u32 = 3;

/// Keeps one node's links to the builders, and paces what it sends on them.
#[derive(Debug)]
pub struct Courier {
    builders: Vec<(Contact, BuilderSet)>,
    /// Those builders, and the ones that a parcel has been for since there were no parcels.
    pub(crate) reach: BuilderSet,
    in_use: BuilderSet,
    /// Those whose heartbeats come late. A new link would be no quicker.
    pub(crate) busy: BuilderSet,
    /// Those that say that their networks have lately been full.
    pub(crate) congested: BuilderSet,
    /// Whether builders have thousands of couriers. A lane is then dialled only once the main link is in a rescue's way.
    pub(crate) is_crowded: bool,
    /// One for each builder, from the first time that links are needed.
    routes: Vec<Route>,
    /// The routes whose links are kept for good, so that no dial shows when a payment was made.
    standing: Vec<usize>,
    /// When those are tested, unless some builder is heard first. The node may have no other way to hear one.
    test_at: Moment,
    gathering: Gathering,
    uplink: Uplink,
    /// The route whose turn it is there.
    next_route: usize,
    /// The builders that have said in their greetings that they pass herds on.
    pub(crate) passing: BuilderSet,
    /// Those that a herd's closes now enter by, and those that are asked whether they have been passed on.
    stripes: [Stripe; 2],
    /// That of all batches together.
    pace: Pace,
    warm_for: Duration,
    /// Present while links are kept without any parcel.
    warm_until: Option<Moment>,
    /// Whether a package has come in that time. Most nodes never see one, and so spare the builders a second link.
    wants_lanes: bool,
    is_active: bool,
    /// No later than the first timer of any route, so that asking costs nothing.
    next_timeout: Moment,
    stats: CourierStats,
    rng: SmallRng,
}

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CourierStats {
    /// Packages sent, once for each builder.
    pub offers: u64,
    /// Packages asked after, once for each builder.
    pub asks: u64,
    /// Times that a builder said its answer was out of date.
    pub notices: u64,
}

/// What a builder has said in one message.
pub(crate) struct Heard {
    pub builder: u16,
    pub findings: SmallVec<[(ParcelId, Finding); 1]>,
    /// Present if it vouches for its answers: whether it does for the earlier ones too.
    pub vouches: Option<bool>,
}

impl Courier {
    /// A courier to `builders`, each with its bit, among which the node itself must not be.
    pub(crate) fn new(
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
            passing: 0,
            stripes: Default::default(),
            pace: Pace::default(),
            reach: builders.iter().map(|(_, bit)| bit).sum(),
            builders,
            in_use: 0,
            busy: 0,
            congested: 0,
            is_crowded: false,
            routes: Vec::new(),
            test_at: Moment::NEVER,
            gathering: Gathering::new(now),
            uplink: Uplink::default(),
            next_route: usize::from(seed as u16),
            warm_for,
            warm_until: settings.warm_from_start.then_some(now + warm_for),
            wants_lanes: false,
            is_active: true,
            next_timeout: now,
            stats: CourierStats::default(),
            rng,
        }
    }

    /// A wallet is using the node, so open links stay open. Closed ones are not dialled: that would
    /// tell the builders when, and so where, a payment without the courier began.
    pub fn keep_warm(&mut self, now: Moment) {
        if self.warm_until.is_some() || self.in_use != 0 {
            self.warm_until = Some(now + self.warm_for);
        }
    }

    /// A package may come at any moment, so links are opened.
    pub fn warm_up(&mut self, now: Moment) {
        self.warm_until = Some(now + self.warm_for);
        if !std::mem::replace(&mut self.wants_lanes, true) {
            self.next_timeout = now;
        }
    }

    /// A wallet wants to know the builders' tips, so links that are wanted come back soon.
    pub fn seek_tips(&mut self) {
        self.routes.iter_mut().for_each(|route| route.main.dialer.shorten_wait());
        self.next_timeout = Moment::START;
    }

    /// Turns dialling off, or on again.
    pub fn set_active(&mut self, is_active: bool) {
        self.is_active = is_active;
        self.routes.iter_mut().for_each(|route| route.main.dialer.hurry());
        self.next_timeout = Moment::START;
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
        self.linked().count_ones() as usize
    }

    /// Whether some builder has said on an open link that it is ready, so that a neighbour's parcel needs one hop.
    pub fn hears_a_builder(&self) -> bool {
        self.routes.iter().any(|route| route.lapses.is_some() && route.main.is_up())
    }

    /// Totals since the start.
    pub fn stats(&self) -> CourierStats {
        self.stats
    }

    /// The builders that a link is open to.
    pub(crate) fn linked(&self) -> BuilderSet {
        self.routes.iter().filter(|route| route.main.is_up()).map(|route| route.bit).sum()
    }

    /// Those of them whose answers are not overdue.
    pub(crate) fn answering(&self, now: Moment) -> BuilderSet {
        let is_answering = |route: &&Route| route.main.is_up() && !route.main.is_silent(now);
        self.routes.iter().filter(is_answering).map(|route| route.bit).sum()
    }

    /// The builders whose answers come, but late.
    pub(crate) fn lagging(&self, now: Moment) -> BuilderSet {
        let lags = |route: &&Route| now < route.main.lags_until.max(route.lane.lags_until);
        self.routes.iter().filter(lags).map(|route| route.bit).sum()
    }

    /// The open links to these builders, each with its builder's bit.
    pub(crate) fn links_to(&self, builders: BuilderSet) -> Vec<(BuilderSet, LinkId)> {
        let routes =
            self.routes.iter().filter(|route| route.bit & builders != 0 && route.lapses.is_some());
        routes.filter_map(|route| Some((route.bit, route.main.dialer.link()?))).collect()
    }

    /// A parcel is for these builders, so they are dialled at once.
    pub(crate) fn engage(&mut self, builders: BuilderSet, now: Moment) {
        let new = builders & self.reach & !self.in_use;
        self.in_use |= new;
        self.open_routes(now);
        self.queue(new, |route| route.main.dialer.hurry());
    }

    /// There are no parcels.
    pub(crate) fn release(&mut self) {
        (self.in_use, self.next_timeout) = (0, Moment::START);
    }

    /// Queues a package for these builders, ahead of all that follows. They must have been engaged.
    pub(crate) fn offer_first(&mut self, id: ParcelId, builders: BuilderSet) {
        self.queue(builders, |route| route.offer_first(id, false));
    }

    /// The same for one that its wallet has just handed over. If it is one of a herd, returns the builders that are left
    /// to get it from the others: forty copies of 15,000 closes would take 19 s at 100 Mbit/s.
    pub(crate) fn offer_new(
        &mut self,
        id: ParcelId,
        builders: BuilderSet,
        (is_lone, follows_herd): (bool, bool),
        now: Moment,
    ) -> Option<BuilderSet> {
        let is_in_herd = follows_herd && !is_lone || self.gathering.is_crowded(is_lone, now);
        let all = builders & self.reach;
        let is_shared_out = is_in_herd && !is_lone && all.count_ones() > FEW;
        let left = if is_shared_out { all & !self.in_stripe(0, all, now) } else { 0 };
        self.gathering.add(NewPackage { id, builders: builders & !left, is_lone }, is_in_herd, now);
        self.next_timeout = self.next_timeout.min(self.gathering.poll_timeout());
        is_in_herd.then_some(left)
    }

    /// Asks a few of `builders` whether a close of a herd has been passed on to them, and returns which.
    pub(crate) fn ask_a_few(
        &mut self,
        id: ParcelId,
        builders: BuilderSet,
        now: Moment,
    ) -> BuilderSet {
        let few = self.in_stripe(1, builders, now);
        self.ask(id, few);
        few
    }

    /// The few of `builders` whose turn it is. The slow and the unlinked come last.
    fn in_stripe(&mut self, kind: usize, builders: BuilderSet, now: Moment) -> BuilderSet {
        self.stripes[kind].extend(builders).unwrap_or_else(|| {
            let fit = self.answering(now) & !(self.busy | self.congested) & self.passing;
            self.stripes[kind].begin(builders, fit, &mut self.rng)
        })
    }

    /// Whether builders are briskly taking batches, and none that left after `then`. Our own way out is then in the way.
    pub(crate) fn is_taking_what_left_by(&self, then: Moment, now: Moment) -> bool {
        self.pace.is_brisk(now) && self.routes.iter().all(|route| route.last_taken_left_at <= then)
    }

    /// Those of `builders` that are briskly taking first offers, and have yet to come to this one.
    pub(crate) fn coming_to(&self, id: ParcelId, builders: BuilderSet, now: Moment) -> BuilderSet {
        let routes = self.routes.iter().filter(|route| route.bit & builders != 0);
        routes.filter(|route| route.is_coming_to(id, now)).map(|route| route.bit).sum()
    }

    /// Queues a question for these builders, which must be linked.
    pub(crate) fn ask(&mut self, id: ParcelId, builders: BuilderSet) {
        self.queue(builders, |route| route.ask(id));
    }

    /// The same for the parcel itself. A congested builder gets no long shot.
    pub(crate) fn offer_again(&mut self, id: ParcelId, builders: BuilderSet, prospect: Prospect) {
        let builders = builders & !if prospect == Prospect::Poor { self.congested } else { 0 };
        self.queue(builders, |route| route.offer_again(id, prospect));
    }

    /// The same for a payment that carriers have failed.
    pub(crate) fn offer_payment(&mut self, id: ParcelId, builders: BuilderSet) {
        self.queue(builders, |route| route.offer_payment(id));
    }

    /// Takes a parcel out of all queues.
    pub(crate) fn withdraw(&mut self, id: ParcelId) {
        self.gathering.withdraw(id);
        self.routes.iter_mut().for_each(|route| route.withdraw(id));
    }

    /// A link is up, whether or not it is ours. If it is a main link, returns its builder.
    pub(crate) fn handle_peer_up(
        &mut self,
        link: LinkId,
        outbox: &mut Outbox,
        now: Moment,
    ) -> Option<u16> {
        let (index, is_main) = self.route_of(link)?;
        let route = &mut self.routes[index];
        if let Some(old) =
            if is_main { &mut route.main } else { &mut route.lane }.dialer.handle_up(link)
        {
            outbox.close(old, CloseReason::Unwanted("a parcel is stuck on the link"));
            route.handle_link_down(is_main, now);
        }
        if !is_main {
            route.handle_lane_up();
        }
        route.lane.dialer.hurry();
        self.next_timeout = Moment::START;
        is_main.then(|| route.bit.trailing_zeros() as u16)
    }

    /// The other end said goodbye: it is full, and wants the place for someone else.
    pub fn handle_dismissal(&mut self, link: LinkId) {
        if let Some((index, is_main)) = self.route_of(link) {
            let Route { main, lane, .. } = &mut self.routes[index];
            if is_main { main } else { lane }.dialer.handle_dismissal();
        }
    }

    /// A link is gone, or a dial failed, whether or not it was ours. If it was a main link, returns its builder.
    pub(crate) fn handle_peer_down(&mut self, link: LinkId, now: Moment) -> Option<u16> {
        let (index, is_main) = self.route_of(link)?;
        self.next_timeout = Moment::START;
        let Route { main, lane, .. } = &mut self.routes[index];
        let was_up = main.is_up();
        if !if is_main { main } else { lane }.dialer.handle_down(link, now, &mut self.rng) {
            return None;
        }
        self.routes[index].handle_link_down(is_main, now);
        // Another builder may be easier to reach.
        let others = (0..self.routes.len()).filter(|other| !self.standing.contains(other));
        if let Some(at) = self.standing.iter().position(|standing| is_main && *standing == index)
            && let Some(other) = others.choose(&mut self.rng)
        {
            self.standing[at] = other;
        }
        (is_main && was_up).then(|| self.routes[index].bit.trailing_zeros() as u16)
    }

    /// A builder that was not heard is heard again, so no dial to it need wait.
    pub(crate) fn handle_return(&mut self, builder: BuilderSet) {
        self.queue(builder, |route| {
            [&mut route.main, &mut route.lane].into_iter().for_each(|link| link.dialer.end_rest())
        });
    }

    /// Some builder has been heard, by any way.
    pub(crate) fn note_heartbeat(&mut self, now: Moment) {
        self.test_at = now + FRESH_FOR;
        self.next_timeout = self.next_timeout.min(self.test_at);
    }

    /// A builder has said which others it has a gossip link to.
    pub(crate) fn handle_builder_peers(
        &mut self,
        builder: BuilderSet,
        builder_peers: Option<BuilderSet>,
    ) {
        for route in self
            .routes
            .iter_mut()
            .filter(|route| route.bit == builder && route.builder_peers != builder_peers)
        {
            (route.builder_peers, self.next_timeout) = (builder_peers, Moment::START);
        }
    }

    /// Takes a message from a builder that we dialled. Its route is then to be [driven](Self::drive).
    pub(crate) fn handle_message(
        &mut self,
        link: LinkId,
        message: CourierMessage,
        outbox: &mut Outbox,
        now: Moment,
    ) -> Option<Heard> {
        let route = self.routes.iter_mut().find(|route| route.main.dialer.link() == Some(link))?;
        let (mut findings, mut vouches, uplink) = (SmallVec::new(), None, &mut self.uplink);
        match message {
            CourierMessage::Receipt(id, answer)
                if route.handle_receipt(id, &answer, uplink, now) =>
            {
                findings.push(match answer {
                    Answer::Holding => (id, Finding::Holding),
                    Answer::Refused(refusal) => (id, Finding::Refused(0, refusal)),
                    Answer::Later => (id, Finding::Lost),
                });
            }
            CourierMessage::Receipt(..) => {}
            CourierMessage::Held(mut ids) => {
                ids.retain(|id| route.handle_receipt(*id, &Answer::Holding, uplink, now));
                self.pace.note_taken(ids.len(), now);
                findings.extend(ids.into_iter().map(|id| (id, Finding::Holding)));
            }
            CourierMessage::Checked(Checked { held, lapses }) => {
                // A builder greets us with an answer to no check.
                let before = route.lapses.replace(lapses);
                vouches = Some(before == Some(lapses));
                for (bit, id) in before
                    .map(|_| route.handle_checked(uplink, now))
                    .into_iter()
                    .flatten()
                    .enumerate()
                {
                    let is_held = held >> bit & 1 == 1;
                    is_held.then(|| route.withdraw(id));
                    findings.push((id, if is_held { Finding::Holding } else { Finding::Lacking }));
                }
                // The other links may be overdue now.
                if uplink.queue < route.main.own_delay {
                    self.next_timeout = Moment::START;
                }
            }
            CourierMessage::Vouch(lapses) => {
                vouches = route.lapses.as_mut().map(|it| std::mem::replace(it, lapses) == lapses);
            }
            CourierMessage::Notice(id) => {
                self.stats.notices += 1;
                findings.push((id, Finding::Lost));
            }
            CourierMessage::Hint(id) => findings.push((id, Finding::Hint)),
            CourierMessage::SlowDown(span) => route.slow_down(span, now),
            CourierMessage::Paused(span) => {
                route.paused_until = now + span;
                route.slow_down(span, now);
            }
            CourierMessage::Offer(..)
            | CourierMessage::Batch(_)
            | CourierMessage::Herd(_)
            | CourierMessage::Check(_) => {
                outbox.close(link, CloseReason::Misbehaved("a builder sent a parcel"));
            }
        }
        Some(Heard { builder: route.bit.trailing_zeros() as u16, findings, vouches })
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next wanted.
    pub(crate) fn poll_timeout(&self) -> Moment {
        self.next_timeout
    }

    /// Does what is due, and sends what has been queued.
    pub(crate) fn handle_timeout(&mut self, parcels: &Parcels, outbox: &mut Outbox, now: Moment) {
        if now < self.next_timeout {
            return;
        }
        self.warm_until.take_if(|until| *until <= now);
        self.wants_lanes &= self.warm_until.is_some();
        self.open_routes(now);
        let due = self.gathering.take_due(now);
        for route in &mut self.routes {
            let bit = route.bit;
            let own = due.iter().filter(|package| package.builders & bit != 0);
            own.for_each(|package| route.offer_first(package.id, package.is_lone));
        }
        if self.test_at <= now {
            self.test_at = now + FRESH_FOR;
            self.standing.iter().for_each(|at| self.routes[*at].test_link(outbox, now));
        }
        let warm_until = self.warm_until.unwrap_or(Moment::NEVER);
        self.next_timeout = warm_until.min(self.test_at).min(self.gathering.poll_timeout());
        self.drive(self.reach, parcels, outbox, now);
    }

    /// Dials, sends and hangs up on the routes to these builders.
    pub(crate) fn drive(
        &mut self,
        builders: BuilderSet,
        parcels: &Parcels,
        outbox: &mut Outbox,
        now: Moment,
    ) {
        self.uplink.handle_timeout(now);
        for index in (0..self.routes.len()).filter(|index| self.builders[*index].1 & builders != 0)
        {
            let need = self.need(index);
            let route = &mut self.routes[index];
            // A few new links are enough after a cut, since builders gossip what they take.
            let is_chosen =
                self.standing.contains(&index) || self.standing.is_empty() && index < STANDING;
            let may_replace = is_chosen && self.busy & route.bit == 0;
            [route.main.may_replace, route.lane.may_replace] = [may_replace; 2];
            route.main.dialer.act(need, now, outbox);
            let is_greeted = route.lapses.is_some() || route.main.is_up() && route.lane.is_up();
            let is_worth_a_dial =
                self.busy & route.bit == 0 && (!self.is_crowded || route.is_hampered);
            let has_room = is_worth_a_dial || route.lane.is_up();
            let expects_rescues = self.wants_lanes && self.is_active && is_greeted && has_room;
            let lane_need = if expects_rescues { Need::Standing } else { Need::None };
            route.lane.dialer.act(lane_need, now, outbox);
            [route.main.grace, route.lane.grace] = [GRACE_HOLDS * self.uplink.hold; 2];
            route.main.own_delay = self.uplink.queue;
            route.is_passing = self.passing & route.bit != 0;
            route.send(parcels, &mut self.stats, outbox, now);
            let dials_at =
                route.main.dialer.poll_timeout(need).min(route.lane.dialer.poll_timeout(lane_need));
            self.next_timeout = self.next_timeout.min(dials_at).min(route.poll_timeout());
        }
        self.send_large(parcels, outbox, now);
    }

    /// Goes round the routes while the uplink has room, and any of them has a large parcel to send.
    fn send_large(&mut self, parcels: &Parcels, outbox: &mut Outbox, now: Moment) {
        let mut idle = 0;
        while self.uplink.has_room() && idle < self.routes.len() {
            self.next_route = (self.next_route + 1) % self.routes.len();
            let route = &mut self.routes[self.next_route];
            idle += 1;
            if route.send_large((parcels, &mut self.uplink), outbox, now) {
                (idle, self.stats.offers) = (0, self.stats.offers + 1);
                self.next_timeout = self.next_timeout.min(route.poll_timeout());
            }
        }
        self.next_timeout = self.next_timeout.min(self.uplink.poll_timeout());
    }

    fn queue(&mut self, builders: BuilderSet, add: impl FnMut(&mut Route)) {
        if builders != 0 {
            self.routes.iter_mut().filter(|route| route.bit & builders != 0).for_each(add);
            self.next_timeout = Moment::START;
        }
    }

    fn open_routes(&mut self, now: Moment) {
        let is_needed = self.warm_until.is_some() || !self.standing.is_empty() || self.in_use != 0;
        if self.routes.is_empty() && is_needed {
            let route = |&(contact, bit): &(Contact, _)| {
                Route::new(Dialer::new(contact, self.builders.len(), now, &mut self.rng), bit, now)
            };
            self.routes = self.builders.iter().map(route).collect();
        }
    }

    fn need(&self, index: usize) -> Need {
        match self.warm_until {
            _ if !self.is_active => Need::None,
            _ if self.in_use & self.builders[index].1 != 0 => Need::InUse,
            _ if self.standing.contains(&index) => Need::Standing,
            _ if self.is_apart(index) => Need::Listening,
            Some(_) => Need::Warm,
            None => Need::None,
        }
    }

    /// Whether most of the standing links' builders say that they have no gossip link to this one.
    fn is_apart(&self, index: usize) -> bool {
        let (_, bit) = self.builders[index];
        let linked =
            self.standing.iter().map(|at| &self.routes[*at]).filter(|route| route.main.is_up());
        2 * linked
            .filter(|route| {
                route.builder_peers.is_some_and(|builder_peers| builder_peers & bit == 0)
            })
            .count()
            > self.standing.len()
    }

    /// The route that has this link, and whether that is its main one.
    fn route_of(&self, link: LinkId) -> Option<(usize, bool)> {
        let index = self
            .routes
            .iter()
            .position(|route| route.main.dialer.owns(link) || route.lane.dialer.owns(link))?;
        Some((index, self.routes[index].main.dialer.owns(link)))
    }
}
