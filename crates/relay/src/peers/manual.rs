//! What the operator asks for: links to keep open, and links to close.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;

use ferro_wire::peers::GoodbyeReason;
use ferro_wire::{Contact, LinkId, Moment, NodeId};

use super::Peers;
use super::link::Role;
use super::retry::Retry;
use crate::{Outbox, Peer};

/// The most nodes that an operator may add. Their links must fit in
/// [`MAX_GOSSIP_LINKS`](super::MAX_GOSSIP_LINKS) beside a builder's 64 and the outbound ones.
pub const MAX_ADDED: usize = 8;

/// An operator's order.
#[derive(Clone, Debug)]
pub enum PeerCommand {
    /// Keep a gossip link to this node, besides the outbound slots.
    Add(Contact),
    /// Open such a link, and forget the node when the dial fails or the link ends.
    TryOnce(Contact),
    /// Undo an `Add`, and close the link that it opened.
    Remove(NodeId),
    /// Close one link.
    DisconnectLink(LinkId),
    /// Close the links whose other end is here.
    DisconnectAddress(SocketAddr),
    /// Close the links to and from these hosts.
    DisconnectHosts(RangeInclusive<IpAddr>),
}

/// Why a [`PeerCommand`] did nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PeerCommandError {
    /// It was added before.
    #[error("Node already added")]
    AlreadyAdded,
    /// [`MAX_ADDED`] were.
    #[error("At most {MAX_ADDED} nodes can be added")]
    TooMany,
    /// It has this node's own id.
    #[error("A node cannot add itself")]
    Itself,
    /// It was not added.
    #[error("Node could not be removed. It has not been added previously.")]
    NotAdded,
    /// No link matches.
    #[error("Node not found in connected nodes")]
    NotConnected,
}

#[derive(Debug)]
pub(super) struct Added {
    pub(super) retry: Retry,
    pub(super) is_once: bool,
}

impl Peers {
    /// Carries out an operator's order.
    pub fn handle_command(
        &mut self,
        out: &mut Outbox,
        command: PeerCommand,
    ) -> Result<(), PeerCommandError> {
        match command {
            PeerCommand::Add(contact) => self.add(contact, false),
            PeerCommand::TryOnce(contact) if self.is_added(contact.id) => Ok(()),
            PeerCommand::TryOnce(contact) => self.add(contact, true),
            PeerCommand::Remove(id) => self.remove(out, id),
            PeerCommand::DisconnectLink(link) => self.disconnect(out, |peer| peer.link == link),
            PeerCommand::DisconnectAddress(at) => self.disconnect(out, |peer| peer.address == at),
            PeerCommand::DisconnectHosts(hosts) => {
                self.disconnect(out, |peer| hosts.contains(&peer.address.ip().to_canonical()))
            }
        }
    }

    /// The nodes that the operator has added for good, in that order.
    pub fn added(&self) -> impl Iterator<Item = Contact> {
        self.dialer.added.iter().filter(|added| !added.is_once).map(|added| added.retry.contact)
    }

    /// Whether the operator asked for a link to this node.
    pub fn is_added(&self, id: NodeId) -> bool {
        self.dialer.added.iter().any(|added| added.retry.contact.id == id)
    }

    /// Whether a link to this node is always kept, and so takes no outbound or inbound slot.
    pub(super) fn is_persistent(&self, id: NodeId) -> bool {
        self.me.is_fellow_builder(id) || self.is_added(id) || self.dialer.is_calling(id)
    }

    pub(super) fn add(&mut self, contact: Contact, is_once: bool) -> Result<(), PeerCommandError> {
        if contact.id == self.me.id {
            return Err(PeerCommandError::Itself);
        }
        if self.added().any(|added| added.id == contact.id) {
            return Err(PeerCommandError::AlreadyAdded);
        }
        self.dialer.added.retain(|added| added.retry.contact.id != contact.id);
        if self.dialer.added.len() == MAX_ADDED {
            return Err(PeerCommandError::TooMany);
        }
        self.dialer.give_up(contact.id);
        self.dialer.added.push(Added { retry: Retry::new(contact), is_once });
        self.dialer.next_look = Moment::START;
        Ok(())
    }

    fn remove(&mut self, out: &mut Outbox, id: NodeId) -> Result<(), PeerCommandError> {
        if !self.is_added(id) {
            return Err(PeerCommandError::NotAdded);
        }
        self.dialer.added.retain(|added| added.retry.contact.id != id);
        let link = self.links.with_role(Role::Persistent).find(|link| link.info.peer.id == id);
        if let Some(link) = link.filter(|_| !self.is_persistent(id)) {
            self.dismiss(out, link.info.peer.link, GoodbyeReason::Busy);
        }
        Ok(())
    }

    fn disconnect(
        &mut self,
        out: &mut Outbox,
        matches: impl Fn(&Peer) -> bool,
    ) -> Result<(), PeerCommandError> {
        let peers = self.links.iter().map(|link| link.info.peer);
        let links: Vec<LinkId> = peers.filter(matches).map(|peer| peer.link).collect();
        links.iter().for_each(|link| self.dismiss(out, *link, GoodbyeReason::Busy));
        if links.is_empty() { Err(PeerCommandError::NotConnected) } else { Ok(()) }
    }
}
