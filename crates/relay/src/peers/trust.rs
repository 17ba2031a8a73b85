//! Whose word about the chain counts, and reaching them when it is lacking.

use ferro_wire::peers::GoodbyeReason;
use ferro_wire::{Contact, Moment, NodeId, Purpose};
use rand::seq::IndexedRandom;

use super::link::{Role, Stage};
use super::retry::Retry;
use super::{MAX_GOSSIP_LINKS, Peers};
use crate::{Direction, Outbox, Peer};

/// Who picked a peer. It goes by identity: two nodes share one link, and which of them dialled is a race.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trust {
    /// It picked us.
    Stranger,
    /// We did, in this run or the last, from a book that anybody can get into.
    Chosen,
    /// The operator did: it is a builder, an `addnode` or a `bootstrap` node.
    Named,
}

impl Peers {
    /// How far this peer's word about the chain goes.
    pub fn trust(&self, peer: &Peer) -> Trust {
        let is_anchor = || self.dialer.anchors.iter().any(|anchor| anchor.id == peer.id);
        if peer.is_builder || self.named().any(|contact| contact.id == peer.id) {
            Trust::Named
        } else if peer.direction == Direction::Outbound || is_anchor() {
            Trust::Chosen
        } else {
            Trust::Stranger
        }
    }

    /// Those whose tips a builder must see before it starts a network in which nobody is ready: the
    /// other builders, and the named nodes. Failing both, the peers of its last run. A node with none
    /// has nobody to ask.
    ///
    /// Builders without addresses cannot link to each other.
    /// Their heartbeats come through relays. Only if it can dial nobody do they not count.
    pub fn required_peers(&self) -> Vec<NodeId> {
        let (me, network) = (&self.me, &self.me.network);
        let mut required: Vec<_> = self.named().map(|contact| contact.id).collect();
        if (!required.is_empty() || !network.published.is_empty())
            && network.builders.contains(&me.id)
        {
            required.extend(network.builders.iter().filter(|id| me.is_fellow_builder(**id)));
        }
        if required.is_empty() {
            required.extend(self.dialer.anchors.iter().map(|anchor| anchor.id));
        }
        required.sort_unstable();
        required.dedup();
        required
    }

    /// Whether a dial of ours for this purpose has yet to be answered.
    pub fn is_dialling(&self, purpose: Purpose) -> bool {
        match purpose {
            Purpose::Gossip => self.links.gossip().any(|link| link.stage != Stage::Up),
            _ => self
                .links
                .with_role(Role::Courier)
                .any(|link| link.stage != Stage::Up && link.info.peer.purpose == purpose),
        }
    }

    /// Offers an outbound slot to a builder or a bootstrap node that is not linked, and to another
    /// each time. Builders keep every block, and either kind leads out of an island.
    pub fn seek_a_source(&mut self) {
        self.stop_seeking();
        let is_free = |contact: &&Contact| {
            contact.id != self.me.id
                && !self.is_persistent(contact.id)
                && !self.dialer.has_lost(contact.id)
                && self.links.gossip_with(contact.id).is_none()
        };
        let known = self.me.network.published.iter().chain(&self.settings.bootstrap);
        let free: Vec<Contact> = known.filter(is_free).copied().collect();
        let source = free.choose(&mut self.rng).copied();
        if let Some(source) = source.filter(|_| self.settings.outbound > 0) {
            self.dialer.seek(source);
        }
    }

    /// Stops redialling the last of those. If it has a slot, it keeps it.
    pub fn stop_seeking(&mut self) {
        if let Some(source) = self.dialer.sought.take() {
            self.dialer.give_up(source);
        }
    }

    /// Keeps links, beyond the slots, to the [required peers](Self::required_peers) that have none.
    pub fn dial_required(&mut self) {
        let required = self.required_peers();
        for contact in self.named().chain(self.dialer.anchors.clone()).collect::<Vec<_>>() {
            if required.contains(&contact.id)
                && !self.is_persistent(contact.id)
                && self.links.gossip_with(contact.id).is_none()
                && self.reserved_links() < MAX_GOSSIP_LINKS
            {
                self.dialer.give_up(contact.id);
                self.dialer.required.push(Retry::new(contact));
                self.dialer.next_look = Moment::START;
            }
        }
    }

    /// Closes those links.
    pub fn release_required(&mut self, out: &mut Outbox) {
        for Retry { contact, .. } in std::mem::take(&mut self.dialer.required) {
            let link =
                self.links.gossip_with(contact.id).filter(|link| link.role == Role::Persistent);
            if let Some(link) = link.filter(|_| !self.is_persistent(contact.id)) {
                self.dismiss(out, link.info.peer.link, GoodbyeReason::Busy);
            }
        }
    }

    fn named(&self) -> impl Iterator<Item = Contact> {
        self.added()
            .chain(self.settings.bootstrap.iter().copied())
            .filter(|contact| contact.id != self.me.id)
    }
}
