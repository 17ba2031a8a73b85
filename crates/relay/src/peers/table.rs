//! The node's links, by id and by role.

use std::collections::{BTreeMap, BTreeSet};

use super::link::{Link, Role};
use crate::{LinkId, NodeId};

/// Every link that is being dialled or is open. Work on the few gossip links never walks a
/// builder's thousands of courier links.
#[derive(Debug, Default)]
pub(super) struct Table {
    links: BTreeMap<LinkId, Box<Link>>,
    by_role: [BTreeSet<LinkId>; 5],
}

impl Table {
    pub(super) fn insert(&mut self, link: Box<Link>) {
        let id = link.info.peer.link;
        self.by_role[link.role as usize].insert(id);
        self.links.insert(id, link);
    }

    pub(super) fn remove(&mut self, id: LinkId) -> Option<Box<Link>> {
        let link = self.links.remove(&id)?;
        self.by_role[link.role as usize].remove(&id);
        Some(link)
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

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Link> {
        self.links.values_mut().map(|link| &mut **link)
    }

    /// Oldest first.
    pub(super) fn with_role(&self, role: Role) -> impl Iterator<Item = &Link> {
        self.by_role[role as usize].iter().map(|id| &*self.links[id])
    }

    pub(super) fn count(&self, role: Role) -> usize {
        self.by_role[role as usize].len()
    }

    pub(super) fn gossip(&self) -> impl Iterator<Item = &Link> {
        [Role::Chosen, Role::Colleague, Role::Guest].into_iter().flat_map(|it| self.with_role(it))
    }

    /// The gossip link to this node, at whatever stage.
    pub(super) fn gossip_with(&self, peer: NodeId) -> Option<&Link> {
        self.gossip().find(|link| link.info.peer.id == peer)
    }
}
