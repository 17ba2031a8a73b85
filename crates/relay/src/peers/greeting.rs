//! From a finished handshake to a link that is up.

use std::time::Duration;

use ferro_wire::peers::{Features, GoodbyeReason, Hello, PeerMessage};
use ferro_wire::{Contact, LinkId, Moment, Purpose, VERSION};

use super::Peers;
use super::book::Evidence;
use super::link::{Link, Role, Stage};
use crate::{CloseReason, Direction, Outbox, Peer};

/// Connections that have shaken hands and not greeted. An honest greeting comes with the end of
/// the handshake, so the oldest of these is an attacker's.
const MAX_UNGREETED: usize = 256;
/// The least time between warnings of other versions, which any stranger can cause.
const WARN_EVERY: Duration = Duration::from_secs(600);

impl Peers {
    /// A handshake is done. Returns the peer if the link is up already.
    pub fn handle_link_up(
        &mut self,
        out: &mut Outbox,
        now: Moment,
        id: LinkId,
        remote: Contact,
    ) -> Option<Peer> {
        let Some(link) = self.links.link_mut(id) else {
            self.handle_ungreeted(out, now, id, remote);
            return None;
        };
        // If the driver looked up a host name, this differs from the address that we asked for.
        link.info.peer.address = remote.address;
        let peer = link.info.peer;
        let is_courier = link.role == Role::Courier;
        link.stage = if is_courier { Stage::Up } else { Stage::Greeting };
        link.owes_contacts = !is_courier;
        link.hear();
        out.send(id, self.hello(peer.purpose, self.dialer.insists(peer.id)));
        self.stats.greeted += u64::from(is_courier);
        is_courier.then_some(peer)
    }

    pub(super) fn handle_hello(
        &mut self,
        out: &mut Outbox,
        now: Moment,
        id: LinkId,
        hello: Hello,
    ) -> Option<Peer> {
        let link = self.links.link_mut(id)?;
        if link.stage == Stage::Greeting || link.role == Role::Courier {
            link.info.features = hello.features;
        }
        if link.stage != Stage::Greeting {
            return None;
        }
        let (peer, role, slot) = (link.info.peer, link.role, link.slot);
        if hello.version != VERSION && now >= self.next_version_warning {
            self.next_version_warning = now + WARN_EVERY;
            tracing::warn!(
                address = %peer.address,
                "refused a peer with version {} of the wire format, since this node has {VERSION}: \
                 the one with the lower version must be upgraded",
                hello.version
            );
        }
        let verdict = if hello.version != VERSION
            || hello.network != self.me.network.id
            || peer.id == self.me.id
            || self.bans.contains(peer.id, now)
        {
            self.book.forget(peer.id);
            Err(GoodbyeReason::Refused)
        } else if role == Role::Ungreeted {
            let role = self.admit(out, now, peer, hello);
            role.inspect(|_| out.send(id, self.hello(hello.purpose, false)))
        } else {
            self.learn(now, peer.contact(), Evidence::Reached, peer.address);
            let has_slot = slot.is_none_or(|slot| self.take_outbound_slot(out, peer.id, slot));
            if has_slot { Ok(role) } else { Err(GoodbyeReason::Busy) }
        };
        let role = verdict.inspect_err(|goodbye| self.dismiss(out, id, *goodbye)).ok()?;
        if role == Role::Persistent {
            self.evict_extra_inbound(out, peer);
        }

        let mut link = self.links.remove(id)?;
        (link.stage, link.role) = (Stage::Up, role);
        link.hear();
        link.info.since = now;
        if role == Role::Courier {
            link.info.peer.purpose = hello.purpose;
        } else {
            out.send(id, link.ping(now, &mut self.rng));
        }
        let peer = link.info.peer;
        self.links.insert(link);
        // Even an empty list tells the next start that there are peers to wait for.
        self.contacts_changed |= self.stats.greeted == 0 && self.dialer.anchors.is_empty();
        self.stats.greeted += 1;
        Some(peer)
    }

    fn handle_ungreeted(&mut self, out: &mut Outbox, now: Moment, id: LinkId, remote: Contact) {
        if !self.is_active {
            return out.close(id, CloseReason::Unwanted("the network is turned off"));
        }
        if self.links.count(Role::Ungreeted) >= MAX_UNGREETED
            && let Some(oldest) = self.links.with_role(Role::Ungreeted).next()
        {
            out.close(oldest.info.peer.link, CloseReason::Unwanted("it did not greet"));
        }
        let peer = self.peer(id, remote, Direction::Inbound, Purpose::Gossip);
        self.links.insert(Box::new(Link::new(peer, Stage::Greeting, Role::Ungreeted, now)));
    }

    fn hello(&self, purpose: Purpose, insists: bool) -> PeerMessage {
        let (network, listen_port) = (self.me.network.id, self.me.listen_port);
        let (version, features) = (VERSION, Features::ALL);
        PeerMessage::Hello(Hello { version, features, network, purpose, listen_port, insists })
    }
}
