//! Addresses as an operator writes them: with an IP address, or with a host name.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::str::FromStr;

use ferro_wire::{Contact, NodeId};
use serde_with::{DeserializeFromStr, SerializeDisplay};

/// Where a node listens: `IP:PORT` or `NAME:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub enum Address {
    /// It needs no lookup.
    Ip(SocketAddr),
    /// A host name, and a port.
    Name(String, u16),
}

/// A node and where it listens: `ID@IP:PORT` or `ID@NAME:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct NodeAddress {
    /// The identity that the handshake must prove, so that no name server has to be trusted.
    pub id: NodeId,
    /// Where to find it.
    pub address: Address,
}

/// What the text should have been.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ParseAddressError(&'static str);

impl NodeAddress {
    /// What the node is told. It knows nothing of names, so one becomes an address with port 0,
    /// which is never passed on to peers. Each dial then gets the name's present address.
    pub fn contact(&self) -> Contact {
        let address = match self.address {
            Address::Ip(address) => address,
            Address::Name(..) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        };
        Contact { id: self.id, address }
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self::Ip(address)
    }
}

impl From<Contact> for NodeAddress {
    fn from(contact: Contact) -> Self {
        Self { id: contact.id, address: contact.address.into() }
    }
}

impl FromStr for Address {
    type Err = ParseAddressError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let by_name = || {
            let (name, port) = text.rsplit_once(':').filter(|(name, _)| is_host_name(name))?;
            Some(Self::Name(name.to_owned(), port.parse().ok()?))
        };
        let address = text.parse().ok().map(Self::Ip).or_else(by_name);
        address.ok_or(ParseAddressError("write an address as IP:PORT or NAME:PORT"))
    }
}

impl FromStr for NodeAddress {
    type Err = ParseAddressError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let misshapen = ParseAddressError("write a node as ID@IP:PORT or ID@NAME:PORT");
        let bad_id = ParseAddressError("write a node's id as 64 hexadecimal digits");
        let (id, address) = text.split_once('@').ok_or(misshapen)?;
        Ok(Self { id: id.parse().or(Err(bad_id))?, address: address.parse().or(Err(misshapen))? })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(address) => address.fmt(f),
            Self::Name(name, port) => write!(f, "{name}:{port}"),
        }
    }
}

impl fmt::Display for NodeAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.id, self.address)
    }
}

/// Digits and dots alone are a mistyped IP address, and not a name.
fn is_host_name(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
        && text.bytes().any(|byte| byte.is_ascii_alphabetic())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_an_ip_address_or_a_name_with_a_port() {
        for good in ["10.0.0.1:1", "[::1]:1", "localhost:1", "builder-1.example.org:18644"] {
            assert_eq!(good.parse::<Address>().unwrap().to_string(), good);
        }
        for bad in ["10.0.0.256:1", "::1:1", "localhost", ":1", "a b:1", "http://a:1", "a:65536"] {
            assert!(bad.parse::<Address>().is_err(), "{bad}");
        }
    }
}
