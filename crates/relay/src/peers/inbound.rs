//! Whom to let in, and whom to put out to make room.

use std::time::Duration;

use ferro_crowds::Group;
use ferro_wire::peers::{GoodbyeReason, Hello, PeerMessage};
use ferro_wire::{Contact, LinkId, Moment, Purpose};
use rand::seq::IndexedRandom;

use super::book::Evidence;
use super::link::{Link, Role, Stage};
use super::outbound::Dialer;
use super::{MAX_GOSSIP_LINKS, Peers};
use crate::{Direction, Outbox, Peer};

/// Two dials between the same nodes crossed if they are closer together than this.
const CROSSING: Duration = Duration::from_secs(2);

impl Peers {
    /// Judges a stranger's greeting, makes room if need be, and says what the link will be.
    pub(super) fn admit(
        &mut self,
        out: &mut Outbox,
        now: Moment,
        peer: Peer,
        hello: Hello,
    ) -> Result<Role, GoodbyeReason> {
        if hello.purpose != Purpose::Gossip {
            return self.admit_courier(out, hello.purpose).map(|()| Role::Courier);
        }
        let mut contacts = self.book.sample(&mut self.rng);
        contacts.retain(|contact| contact.id != peer.id);
        out.send(peer.link, PeerMessage::Contacts(contacts));
        if hello.listen_port != 0 {
            let address = (peer.address.ip(), hello.listen_port).into();
            self.learn(now, Contact { id: peer.id, address }, Evidence::Called, address);
        }

        let role = if self.is_persistent(peer.id) { Role::Persistent } else { Role::Inbound };
        let twin = self.links.gossip_with(peer.id);
        if twin.is_some_and(|twin| self.outranks_newcomer(twin, now)) {
            return Err(GoodbyeReason::Duplicate);
        }
        let twin = twin.map(|twin| (twin.info.peer.link, twin.role));
        if role == Role::Inbound && twin.is_none_or(|(_, role)| role != Role::Inbound) {
            self.admit_inbound(out, peer, hello.insists || twin.is_some())?;
        }
        if let Some((twin, _)) = twin {
            self.dismiss(out, twin, GoodbyeReason::Duplicate);
        }
        Ok(role)
    }

    /// A node that dials us again has lost its end of the old link, unless two dials crossed. Then
    /// both ends keep the one that the lower identity dialled.
    fn outranks_newcomer(&self, twin: &Link, now: Moment) -> bool {
        let crossed = match twin.stage {
            Stage::Dialling => false,
            Stage::Greeting => true,
            Stage::Up => now - twin.info.since < CROSSING,
        };
        crossed && twin.info.peer.direction == Direction::Outbound && self.me.id < twin.info.peer.id
    }

    fn admit_inbound(
        &mut self,
        out: &mut Outbox,
        peer: Peer,
        insists: bool,
    ) -> Result<(), GoodbyeReason> {
        let inbound = self.links.count(Role::Inbound);
        // A dialler that does not insist is sent elsewhere early, so that well-known nodes do not
        // become hubs.
        if !insists && inbound >= (3 * self.settings.outbound / 2).max(4) {
            return Err(GoodbyeReason::Busy);
        }
        if inbound >= self.inbound_limit() {
            let victim = self.inbound_to_evict(peer).filter(|_| self.settings.evict_inbound);
            self.dismiss(out, victim.ok_or(GoodbyeReason::Busy)?, GoodbyeReason::Busy);
        }
        Ok(())
    }

    /// Evicts an inbound peer if its slot has since been reserved for a node that the operator added.
    pub(super) fn evict_extra_inbound(&mut self, out: &mut Outbox, added: Peer) {
        if self.links.count(Role::Inbound) > self.inbound_limit()
            && let Some(victim) = self.inbound_to_evict(added)
        {
            self.dismiss(out, victim, GoodbyeReason::Busy);
        }
    }

    fn inbound_limit(&self) -> usize {
        self.settings.max_inbound.min(MAX_GOSSIP_LINKS.saturating_sub(self.reserved_links()))
    }

    pub(super) fn reserved_links(&self) -> usize {
        let Dialer { fellow_builder_count, added, required, .. } = &self.dialer;
        // A link comes up an instant before the one or two that it displaces go down.
        self.settings.outbound + fellow_builder_count + added.len() + required.len() + 2
    }

    /// The most useful quarter and then the oldest quarter are safe, since an attacker can only get
    /// among those by serving us or by having come first. Of the rest, one of the most crowded
    /// group goes: any one, so that an honest newcomer is not always the next.
    fn inbound_to_evict(&mut self, newcomer: Peer) -> Option<LinkId> {
        let mut inbound: Vec<&Link> = self.links.with_role(Role::Inbound).collect();
        let quarter = inbound.len() / 4;
        inbound.sort_by_key(|link| std::cmp::Reverse(link.usefulness));
        inbound.drain(..quarter);
        inbound.sort_by_key(|link| link.info.since);
        inbound.drain(..quarter);
        let crowd = most_crowded(inbound, newcomer);
        crowd.choose(&mut self.rng).map(|link| link.info.peer.link)
    }

    /// A courier has a link for each of two purposes, and each purpose has places of its own.
    fn admit_courier(&mut self, out: &mut Outbox, purpose: Purpose) -> Result<(), GoodbyeReason> {
        if !self.me.network.is_builder(self.me.id) {
            return Err(GoodbyeReason::Refused);
        }
        let couriers = self.links.inbound_couriers(purpose);
        let fewer = self.settings.max_rescue_links.filter(|_| purpose == Purpose::Rescue);
        if couriers.count() < fewer.unwrap_or(self.settings.max_couriers) {
            return Ok(());
        }
        let victim = couriers.victim().filter(|_| self.settings.evict_inbound);
        self.dismiss(out, victim.ok_or(GoodbyeReason::Busy)?, GoodbyeReason::Busy);
        Ok(())
    }
}

/// The links of the group that has the most, counting the newcomer.
fn most_crowded(mut links: Vec<&Link>, newcomer: Peer) -> Vec<&Link> {
    let group = |link: &Link| Group::of(link.info.peer.address);
    let groups = links.iter().map(|link| group(link));
    let crowded = Group::most_crowded([Group::of(newcomer.address)].into_iter().chain(groups));
    links.retain(|link| Some(group(link)) == crowded);
    links
}
