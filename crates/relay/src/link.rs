//! The names of nodes and of the links between them.

use std::fmt;
use std::net::SocketAddr;

/// One connection, for as long as it lasts. A node never uses the same id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// A node's identity: the ed25519 public key that it proves in the handshake.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(pub [u8; 32]);

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "NodeId({:.8})", self.to_string())
    }
}

/// Where a node listens, and who must answer there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Contact {
    /// The identity that the handshake must prove.
    pub id: NodeId,
    /// The address to dial.
    pub address: SocketAddr,
}

/// Who opened a link. We chose our outbound peers, so an attacker is less likely to be one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// They dialled us.
    Inbound,
    /// We dialled them.
    Outbound,
}

/// What a link is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Packages, blocks and addresses, in both directions.
    Gossip,
    /// Packages to a builder, and receipts back.
    Courier,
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

/// Why we end a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseReason {
    /// The peer sent something that no honest node sends, whatever it knows and however late.
    Misbehaved(&'static str),
    /// The link is dead, doubled, or has to make room. Nobody is to blame.
    Unwanted(&'static str),
}
