//! Which neighbours lead to a builder, and how quickly. A carrier without a courier follows these routes.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_wire::LinkId;
use ferro_wire::gossip::GossipMessage;

use super::context::Common;
use crate::{Direction, Outbox};

/// A longer route is no route. This ends the counting when a loop forms.
const MAX_HOPS: u8 = 12;
/// What a hop is taken to cost beside its delay, so that near ties go to the shorter route.
const HOP_MILLIS: u16 = 5;
/// A change in distance that is worth telling the neighbours.
const NEWS_MILLIS: u16 = 15;

/// The distance to the nearest builder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Route {
    pub(super) millis: u16,
    pub(super) hops: u8,
}

impl Route {
    const NONE: Self = Self { millis: u16::MAX, hops: u8::MAX };
    const HERE: Self = Self { millis: 0, hops: 0 };
}

pub(super) struct Routes {
    is_builder: bool,
    /// What each neighbour says of itself.
    claimed: BTreeMap<LinkId, Route>,
    /// The neighbours that lead to a builder, best first.
    pub(super) links: Vec<LinkId>,
    /// What we have said of ourselves.
    ours: Route,
}

impl Routes {
    pub(super) fn new(is_builder: bool) -> Self {
        Self { is_builder, claimed: BTreeMap::new(), links: Vec::new(), ours: Route::NONE }
    }

    pub(super) fn add_peer(&mut self, link: LinkId, common: &Common, outbox: &mut Outbox) {
        self.claimed.insert(link, Route::NONE);
        self.tell(link, common, outbox);
    }

    pub(super) fn remove_peer(&mut self, link: LinkId) {
        self.claimed.remove(&link);
        self.links.retain(|other| *other != link);
    }

    pub(super) fn handle_claim(&mut self, link: LinkId, route: Route) {
        self.claimed.insert(link, route);
    }

    /// Whether a neighbour is nearer to a builder than we are. What follows this never goes round a loop.
    pub(super) fn is_ahead(&self, link: LinkId, common: &Common) -> bool {
        self.links.contains(&link)
            && (common.neighbours[&link].peer.is_builder
                || self.claimed[&link].millis < self.ours.millis)
    }

    /// Ranks the neighbours by how near they are to a builder, and late ones last. `measure` gives a
    /// neighbour's round trip, and whether it answers promptly. Strangers are left out, or anyone
    /// could draw the packages of a whole region.
    pub(super) fn choose(
        &mut self,
        measure: impl Fn(LinkId) -> (Option<Duration>, bool),
        common: &Common,
        outbox: &mut Outbox,
    ) {
        let through = |link: LinkId| {
            let neighbour =
                Some(&common.neighbours[&link]).filter(|neighbour| !neighbour.is_stranger())?;
            let route = if neighbour.peer.is_builder { Route::HERE } else { self.claimed[&link] };
            let (round_trip, is_prompt) = measure(link);
            let delay = u16::try_from(round_trip?.as_millis() / 2).ok()?;
            let millis = route.millis.checked_add(delay)?.checked_add(HOP_MILLIS)?;
            (route.hops < MAX_HOPS)
                .then(|| (!is_prompt, Route { millis, hops: route.hops + 1 }, link))
        };
        let usable = self.claimed.keys().copied().filter(|_| !self.is_builder);
        let mut ranked: Vec<_> = usable.filter_map(through).collect();
        ranked.sort_unstable();
        self.links = ranked.iter().map(|(.., link)| *link).collect();
        let route = ranked.first().map_or(Route::NONE, |(_, route, _)| *route);
        if route.hops != self.ours.hops || route.millis.abs_diff(self.ours.millis) > NEWS_MILLIS {
            self.ours = route;
            self.claimed.keys().copied().for_each(|link| self.tell(link, common, outbox));
        }
    }

    fn tell(&self, link: LinkId, common: &Common, outbox: &mut Outbox) {
        let Route { hops, millis } = self.ours;
        if common.neighbours[&link].peer.direction == Direction::Inbound && !self.is_builder {
            outbox.send(link, GossipMessage::Route { hops, millis });
        }
    }
}
