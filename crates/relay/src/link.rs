//! A link that has been greeted, and why one is ended.

use std::net::SocketAddr;

use ferro_wire::{Contact, LinkId, NodeId, Purpose};

/// Who opened a link. We chose our outbound peers, so an attacker is less likely to be one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// They dialled us.
    Inbound,
    /// We dialled them.
    Outbound,
}

/// The other end of a link that has been greeted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    /// The link.
    pub link: LinkId,
    /// Who is there.
    pub id: NodeId,
    /// Their end of the connection.
    pub address: SocketAddr,
    /// Who opened the link.
    pub direction: Direction,
    /// What it is for.
    pub purpose: Purpose,
    /// Whether the network file lists them as a builder.
    pub is_builder: bool,
}

impl Peer {
    /// Who is there, and at what address. That can be dialled only if the link is outbound.
    pub fn contact(&self) -> Contact {
        Contact { id: self.id, address: self.address }
    }
}

/// Why we end a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseReason {
    /// The peer sent something that no honest node sends, whatever it knows and however late.
    Misbehaved(&'static str),
    /// The link is dead, doubled, or has to make room. Nobody is to blame.
    Unwanted(&'static str),
}

/// A table with an entry for each of a builder's thousands of links, where a tree would miss the cache at every level. The
/// node names its links itself, so a fast hash is safe. Nothing may depend on its order.
pub type ByLink<V, K = LinkId> = rustc_hash::FxHashMap<K, V>;
