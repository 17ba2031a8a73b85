//! The node's links, by id and by role.

use std::collections::{BTreeMap, BTreeSet};

use ferro_crowds::EvictionOrder;
use ferro_wire::{LinkId, NodeId, Purpose};

use super::link::{Link, Role};
use crate::Direction;

/// Every link that is being dialled or is open. Work on the few gossip links never walks a
/// builder's thousands of courier links.
#[derive(Debug, Default)]
pub(super) struct Table {
    links: BTreeMap<LinkId, Box<Link>>,
    by_role: [BTreeSet<LinkId>; 5],
    /// Ordered by when each greeted, or last brought the pool something new. Links for rescues are apart.
    inbound_couriers: [EvictionOrder<LinkId>; 2],
}

impl Table {
    pub(super) fn insert(&mut self, link: Box<Link>) {
        let id = link.info.peer.link;
        self.by_role[link.role as usize].insert(id);
        if (link.role, link.info.peer.direction) == (Role::Courier, Direction::Inbound) {
            self.inbound_couriers(link.info.peer.purpose).insert(id, link.info.peer.address);
        }
        self.links.insert(id, link);
    }

    pub(super) fn remove(&mut self, id: LinkId) -> Option<Box<Link>> {
        let link = self.links.remove(&id)?;
        self.by_role[link.role as usize].remove(&id);
        self.inbound_couriers(link.info.peer.purpose).remove(id);
        Some(link)
    }

    pub(super) fn renew_courier(&mut self, id: LinkId) {
        if let Some(peer) = self.link(id).map(|link| link.info.peer)
            && self.inbound_couriers(peer.purpose).remove(id)
        {
            self.inbound_couriers(peer.purpose).insert(id, peer.address);
        }
    }

    /// Mere traffic does not protect a courier, because an attacker has more of that than anyone.
    pub(super) fn inbound_couriers(&mut self, purpose: Purpose) -> &mut EvictionOrder<LinkId> {
        &mut self.inbound_couriers[usize::from(purpose == Purpose::Rescue)]
    }

    pub(super) fn link(&self, id: LinkId) -> Option<&Link> {
        self.links.get(&id).map(|link| &**link)
    }

    pub(super) fn link_mut(&mut self, id: LinkId) -> Option<&mut Link> {
        self.links.get_mut(&id).map(|link| &mut **link)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Link> {
        self.links.values().map(|link| &**link)
    }

    pub(super) fn iter_mut_from(&mut self, first: LinkId) -> impl Iterator<Item = &mut Link> {
        self.links.range_mut(first..).map(|(_, link)| &mut **link)
    }

    /// Oldest first.
    pub(super) fn with_role(&self, role: Role) -> impl Iterator<Item = &Link> {
        self.by_role[role as usize].iter().map(|id| &*self.links[id])
    }

    pub(super) fn count(&self, role: Role) -> usize {
        self.by_role[role as usize].len()
    }

    pub(super) fn gossip(&self) -> impl Iterator<Item = &Link> {
        [Role::Outbound, Role::Persistent, Role::Inbound]
            .into_iter()
            .flat_map(|role| self.with_role(role))
    }

    /// The gossip link to this node, at whatever stage.
    pub(super) fn gossip_with(&self, peer: NodeId) -> Option<&Link> {
        self.gossip().find(|link| link.info.peer.id == peer)
    }
}
