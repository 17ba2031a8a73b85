//! What stands between the node's contacts and the sockets: host names, and banned addresses.
//!
//! The node knows neither. The main loop asks here before it dials or accepts a connection.

mod bans;
mod names;

use std::net::SocketAddr;

use ferro_wire::Contact;

pub(crate) use self::bans::{Ban, BanError, Bans, now_s};
pub(crate) use self::names::{Names, Origin};

/// Shared by the main loop and the RPC server.
pub(crate) struct Hosts {
    pub(crate) names: Names,
    pub(crate) bans: Bans,
}

impl Hosts {
    /// Where to dial for `contact`, unless that is banned, or its name has no address yet.
    pub(crate) fn route(&self, contact: Contact) -> Option<Contact> {
        let named = self.names.address_of(contact.id).filter(|_| !self.names.is_literal(contact));
        let address = named.unwrap_or(contact.address);
        (address.port() != 0 && self.allows(address)).then_some(Contact { address, ..contact })
    }

    pub(crate) fn allows(&self, address: SocketAddr) -> bool {
        !self.bans.contains(address.ip())
    }
}
