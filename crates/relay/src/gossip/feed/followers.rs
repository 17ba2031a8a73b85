//! Those who follow this node, and the batch that they get next.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_wire::gossip::feed::{FeedMessage, Stamp};
use ferro_wire::gossip::{Package, bytes_of};
use ferro_wire::{LinkId, Moment};

use super::budget;
use crate::gossip::context::{Common, Context};
use crate::{Budget, Outbox};

/// The followers of a relay, and of a builder. Each takes 1.2 MB a second at the peak, and 12,000 nodes are four hops deep.
const SLOTS: [usize; 2] = [6, 4];
/// One message, which is judged in about a millisecond. It leaves room for the heaviest package.
const BATCH_BYTES: u64 = 60 << 10;
/// Wallets that give a node more packages than this, each second and at once, are sending a herd.
const OWN_PACKAGES: (u64, u64) = (300, 1_000);
/// It then takes no followers for this long. Nor does a builder that has been shedding.
const HERD_LASTS: Duration = Duration::from_secs(30);

pub(super) struct Followers {
    is_builder: bool,
    /// Each with whether we chose it.
    links: BTreeMap<LinkId, bool>,
    /// What has yet to be sent, each with its feerate in sat/kvB.
    batch: Vec<(Package, u64)>,
    batch_bytes: u64,
    own_packages: Budget,
    busy_until: Moment,
}

impl Followers {
    pub(super) fn new(is_builder: bool, now: Moment) -> Self {
        let (links, batch, batch_bytes, busy_until) = Default::default();
        let own_packages = budget(OWN_PACKAGES, now);
        Self { is_builder, links, batch, batch_bytes, own_packages, busy_until }
    }

    pub(super) fn count(&self) -> usize {
        self.links.len()
    }

    pub(super) fn contains(&self, link: LinkId) -> bool {
        self.links.contains_key(&link)
    }

    pub(super) fn has_room_for(&self, is_chosen: bool) -> bool {
        self.links.len() < SLOTS[usize::from(self.is_builder)]
            || self.displaced_by(is_chosen).is_some()
    }

    pub(super) fn add(
        &mut self,
        link: LinkId,
        (is_welcome, is_chosen): (bool, bool),
        outbox: &mut Outbox,
    ) {
        self.remove(link);
        if !is_welcome || !self.has_room_for(is_chosen) {
            return outbox.send(link, FeedMessage::Dismiss);
        }
        if let Some(stranger) = self.displaced_by(is_chosen).filter(|_| !self.has_room_for(false)) {
            self.remove(stranger);
            outbox.send(stranger, FeedMessage::Dismiss);
        }
        self.links.insert(link, is_chosen);
    }

    pub(super) fn remove(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    pub(super) fn note_own_package(&mut self, now: Moment) {
        if !self.own_packages.try_spend(1, now) {
            self.busy_until = now + HERD_LASTS;
        }
    }

    pub(super) fn is_busy(&self, now: Moment) -> bool {
        now < self.busy_until
    }

    pub(super) fn dismiss_if_busy(&mut self, cx: &mut Context<'_>) {
        if cx.strain.is_shedding {
            self.busy_until = cx.clock.now + HERD_LASTS;
        }
        if self.is_busy(cx.clock.now) {
            let links = std::mem::take(&mut self.links).into_keys();
            links.for_each(|link| cx.outbox.send(link, FeedMessage::Dismiss));
        }
    }

    pub(super) fn has_unsent(&self) -> bool {
        !self.batch.is_empty()
    }

    /// Adds a package to the batch, and sends that if it is full.
    pub(super) fn push(
        &mut self,
        package: Package,
        sat_per_kvb: u64,
        common: &Common,
        outbox: &mut Outbox,
    ) {
        if self.links.is_empty() {
            return;
        }
        if self.batch_bytes >= BATCH_BYTES {
            self.send(None, common, outbox);
        }
        self.batch_bytes += bytes_of(&package);
        self.batch.push((package, sat_per_kvb));
    }

    /// Sends each follower the part of the batch that meets its floor.
    pub(super) fn send(&mut self, stamp: Option<Box<Stamp>>, common: &Common, outbox: &mut Outbox) {
        for link in self.links.keys() {
            let floor = common.neighbours[link].floor_sat_per_kvb;
            let mut packages = Vec::with_capacity(self.batch.len());
            let wanted = self.batch.iter().filter(|(_, sat_per_kvb)| *sat_per_kvb >= floor);
            packages.extend(wanted.map(|(package, _)| package.clone()));
            if stamp.is_some() || !packages.is_empty() {
                outbox.send(*link, FeedMessage::Batch { packages, stamp: stamp.clone() });
            }
        }
        self.batch.clear();
        self.batch_bytes = 0;
    }

    /// A stranger keeps a slot only until a peer that we chose wants it. Otherwise free identities could take every root's.
    fn displaced_by(&self, is_chosen: bool) -> Option<LinkId> {
        self.links.iter().rfind(|(_, chosen)| is_chosen && !**chosen).map(|(link, _)| *link)
    }
}
