//! The present addresses of the nodes that the operator gave by host name.
//!
//! Each name has a thread that looks it up again and again, so that a node can move without anyone
//! restarting, and a slow name server holds up nothing but its own names. A dial takes the last
//! answer, and never waits for a new one.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::thread;
use std::time::Duration;

use ferro_wire::{Contact, NodeId};
use tracing::{info, warn};

use crate::config::{Address, NodeAddress};

/// The time between two lookups of a name: after an answer, and after a failure.
const REFRESH: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Names {
    /// Those from the files, and those that `addnode` gave, which come first while they last.
    by_node: Mutex<HashMap<(NodeId, Origin), Arc<Name>>>,
    /// The addresses that the operator gave to this node. No name overrules these, as it does what peers
    /// or the network's file say.
    literal: Mutex<HashSet<(NodeId, SocketAddr)>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Origin {
    File,
    Call,
}

struct Name {
    host: String,
    port: u16,
    /// The first is the one to dial.
    addresses: Mutex<Vec<SocketAddr>>,
}

impl Names {
    /// Starts to look `node` up, if it has a host name.
    pub(crate) fn insert(&self, node: &NodeAddress, origin: Origin) -> io::Result<()> {
        let Address::Name(host, port) = node.address.clone() else { return Ok(()) };
        let name = Arc::new(Name { host, port, addresses: Mutex::default() });
        let watched = Arc::downgrade(&name);
        thread::Builder::new().name("lookup".into()).spawn(move || keep_fresh(&watched))?;
        lock(&self.by_node).insert((node.id, origin), name);
        Ok(())
    }

    /// Notes that the operator has given this very address.
    pub(crate) fn keep_literal(&self, Contact { id, address }: Contact) {
        lock(&self.literal).insert((id, address));
    }

    pub(crate) fn is_literal(&self, Contact { id, address }: Contact) -> bool {
        address.port() != 0 && lock(&self.literal).contains(&(id, address))
    }

    /// Forgets the name that a call gave.
    pub(crate) fn remove(&self, id: NodeId) {
        lock(&self.by_node).remove(&(id, Origin::Call));
    }

    pub(crate) fn name_of(&self, id: NodeId) -> Option<Address> {
        self.find(id).map(|name| Address::Name(name.host.clone(), name.port))
    }

    pub(crate) fn address_of(&self, id: NodeId) -> Option<SocketAddr> {
        lock(&self.find(id)?.addresses).first().copied()
    }

    /// Makes the next dial try another of the name's addresses.
    pub(crate) fn note_failure(&self, id: NodeId, address: SocketAddr) {
        let Some(name) = self.find(id) else { return };
        let mut addresses = lock(&name.addresses);
        if addresses.first() == Some(&address) {
            addresses.rotate_left(1);
        }
    }

    fn find(&self, id: NodeId) -> Option<Arc<Name>> {
        let names = lock(&self.by_node);
        names.get(&(id, Origin::Call)).or_else(|| names.get(&(id, Origin::File))).cloned()
    }
}

impl Name {
    /// Takes a new answer, and stays with the address in use if that is still among them.
    fn update(&self, mut found: Vec<SocketAddr>) {
        let mut addresses = lock(&self.addresses);
        found.sort_by_key(|address| (Some(address) != addresses.first(), address.is_ipv6()));
        if addresses.first().is_some_and(|in_use| !found.contains(in_use)) {
            info!(host = self.host, addresses = ?found, "a peer's host has moved");
        }
        *addresses = found;
    }
}

/// Runs until the name is forgotten. While lookups fail, the last answer stands.
fn keep_fresh(name: &Weak<Name>) {
    let mut has_warned = false;
    while let Some(name) = name.upgrade() {
        let found = (name.host.as_str(), name.port).to_socket_addrs();
        let has_failed = found.is_err();
        match found {
            Ok(addresses) => name.update(addresses.collect()),
            Err(error) if !has_warned => warn!(host = name.host, %error, "cannot look up a peer"),
            Err(_) => {}
        }
        has_warned = has_failed;
        drop(name);
        thread::sleep(if has_failed { RETRY } else { REFRESH });
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dials_go_round_a_names_addresses_and_follow_it_when_it_moves() {
        let [a, b, c] = ["10.0.0.1:1", "[::2]:1", "10.0.0.3:1"].map(|text| text.parse().unwrap());
        let (names, id) = (Names::default(), NodeId([1; 32]));
        let name = Arc::new(Name { host: "host".into(), port: 1, addresses: Mutex::default() });
        lock(&names.by_node).insert((id, Origin::File), name.clone());
        assert_eq!(names.address_of(id), None);

        name.update(vec![b, a]);
        assert_eq!(names.address_of(id), Some(a));
        // A courier's dial and gossip's fail together.
        (0..2).for_each(|_| names.note_failure(id, a));
        name.update(vec![a, b]);
        assert_eq!(names.address_of(id), Some(b));
        name.update(vec![c]);
        assert_eq!(names.address_of(id), Some(c));
    }
}
