//! Which neighbours lead to a builder, and how quickly. A carrier without a courier follows these routes.

use std::time::Duration;

use ferro_wire::LinkId;
use ferro_wire::gossip::GossipMessage;

use super::context::Common;
use super::slots::{PeerSlot, PerPeer};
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
    claimed: PerPeer<Route>,
    /// The neighbours that lead to a builder, best first.
    ranked: Vec<PeerSlot>,
    /// Their links.
    pub(super) links: Vec<LinkId>,
    /// What we have said of ourselves.
    ours: Route,
}

impl Routes {
    pub(super) fn new(is_builder: bool) -> Self {
        Self {
            is_builder,
            claimed: PerPeer::default(),
            ranked: Vec::new(),
            links: Vec::new(),
            ours: Route::NONE,
        }
    }

    pub(super) fn add_peer(&mut self, slot: PeerSlot, common: &Common, outbox: &mut Outbox) {
        self.claimed.insert(slot, Route::NONE);
        self.tell(slot, common, outbox);
    }

    pub(super) fn remove_peer(&mut self, slot: PeerSlot) {
        self.claimed.remove(slot);
        if let Some(rank) = self.ranked.iter().position(|other| *other == slot) {
            self.ranked.remove(rank);
            self.links.remove(rank);
        }
    }

    pub(super) fn handle_claim(&mut self, slot: PeerSlot, route: Route) {
        self.claimed[slot] = route;
    }

    /// Whether a neighbour is nearer to a builder than we are. What follows this never goes round a loop.
    pub(super) fn is_ahead(&self, slot: PeerSlot, common: &Common) -> bool {
        self.ranked.contains(&slot)
            && (common.neighbours[slot].is_builder || self.claimed[slot].millis < self.ours.millis)
    }

    /// Ranks the neighbours by how near they are to a builder, and late ones last. `link` gives a
    /// neighbour's round trip, and whether it answers promptly. Strangers are left out, or anyone
    /// could draw the packages of a whole region.
    pub(super) fn choose(
        &mut self,
        link: impl Fn(PeerSlot) -> (Option<Duration>, bool),
        common: &Common,
        outbox: &mut Outbox,
    ) {
        let through = |slot: PeerSlot| {
            let neighbour = Some(&common.neighbours[slot]).filter(|it| !it.is_stranger())?;
            let route = if neighbour.is_builder { Route::HERE } else { self.claimed[slot] };
            let (round_trip, is_prompt) = link(slot);
            let delay = u16::try_from(round_trip?.as_millis() / 2).ok()?;
            let millis = route.millis.checked_add(delay)?.checked_add(HOP_MILLIS)?;
            (route.hops < MAX_HOPS)
                .then(|| (!is_prompt, Route { millis, hops: route.hops + 1 }, slot))
        };
        let usable = self.claimed.slots().iter().filter(|_| !self.is_builder);
        let mut ranked: Vec<_> = usable.filter_map(through).collect();
        ranked.sort_unstable();
        self.ranked = ranked.iter().map(|(.., slot)| *slot).collect();
        self.links = self.ranked.iter().map(|slot| common.neighbours[*slot].link).collect();
        let route = ranked.first().map_or(Route::NONE, |(_, route, _)| *route);
        if route.hops != self.ours.hops || route.millis.abs_diff(self.ours.millis) > NEWS_MILLIS {
            self.ours = route;
            self.claimed.slots().iter().for_each(|slot| self.tell(slot, common, outbox));
        }
    }

    fn tell(&self, slot: PeerSlot, common: &Common, outbox: &mut Outbox) {
        let Route { hops, millis } = self.ours;
        if common.neighbours[slot].direction == Direction::Inbound && !self.is_builder {
            common.send(slot, GossipMessage::Route { hops, millis }, outbox);
        }
    }
}
