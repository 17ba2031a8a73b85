//! The names of nodes and of the links between them.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// One connection, for as long as it lasts. A node never uses the same id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// A node's identity: the ed25519 public key that it proves in the handshake.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NodeId(pub [u8; 32]);

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&faster_hex::hex_string(&self.0))
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "NodeId({:.8})", self.to_string())
    }
}

impl FromStr for NodeId {
    type Err = ParseNameError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = faster_hex::hex_decode_array(text.as_bytes()).map_err(|_| ParseNameError::Id)?;
        Ok(Self(id))
    }
}

/// Where a node listens, and who must answer there. It is written `ID@IP:PORT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Contact {
    /// The identity that the handshake must prove.
    pub id: NodeId,
    /// The address to dial.
    pub address: SocketAddr,
}

impl fmt::Display for Contact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.id, self.address)
    }
}

impl FromStr for Contact {
    type Err = ParseNameError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (id, address) = text.split_once('@').ok_or(ParseNameError::Contact)?;
        Ok(Self { id: id.parse()?, address: address.parse().map_err(|_| ParseNameError::Contact)? })
    }
}

/// Why some text is not a [`NodeId`] or a [`Contact`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseNameError {
    /// The identity is wrong.
    #[error("write a node's id as 64 hexadecimal digits")]
    Id,
    /// The rest is.
    #[error("write a contact as ID@IP:PORT")]
    Contact,
}

/// Lets serde read and write a name as its text.
macro_rules! serde_as_text {
    ($($name:ty),*) => {$(
        impl TryFrom<String> for $name {
            type Error = ParseNameError;

            fn try_from(text: String) -> Result<Self, Self::Error> {
                text.parse()
            }
        }

        impl From<$name> for String {
            fn from(name: $name) -> Self {
                name.to_string()
            }
        }
    )*};
}
serde_as_text!(NodeId, Contact);

/// What a link is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Packages, blocks and addresses, in both directions.
    Gossip,
    /// Packages to a builder, and receipts back.
    Courier,
    /// First offers of a node's own packages to a builder, and nothing else.
    Rescue,
}
