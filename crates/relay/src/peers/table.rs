//! The node's links, by id and by role.

use std::collections::BTreeSet;

use ferro_crowds::EvictionOrder;
use ferro_wire::{LinkId, NodeId, Purpose};

use super::link::{Link, Role};
use crate::{ByLink, Direction};

/// Every link that is being dialled or is open. Work on the few gossip links never walks a
/// builder's thousands of courier links.
#[derive(Debug, Default)]
pub(super) struct Table {
    links: ByLink<Box<Link>>,
    ids: BTreeSet<LinkId>,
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
        self.ids.insert(id);
        self.links.insert(id, link);
    }

    pub(super) fn remove(&mut self, id: LinkId) -> Option<Box<Link>> {
        let link = self.links.remove(&id)?;
        self.ids.remove(&id);
        self.by_role[link.role as usize].remove(&id);
        self.inbound_couriers(link.info.peer.purpose).remove(id);
        Some(link)
    }

    pub(super) fn renew_courier(&mut self, id: LinkId) {
        if let Some(link) = self.link(id).filter(|link| link.role == Role::Courier) {
            self.inbound_couriers(link.info.peer.purpose).renew(id);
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
        self.ids.iter().map(|id| &*self.links[id])
    }

    /// Visits so many links at most, oldest first, and returns the next.
    pub(super) fn visit(
        &mut self,
        first: LinkId,
        count: usize,
        mut visit: impl FnMut(&mut Link),
    ) -> Option<LinkId> {
        let mut ids = self.ids.range(first..);
        for id in ids.by_ref().take(count) {
            visit(self.links.get_mut(id).expect("each id has a link"));
        }
        ids.next().copied()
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
