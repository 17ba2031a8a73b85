//! What a node is told about itself and its network.

use std::sync::Arc;

use ferro_wire::{Contact, NodeId};
use serde::Deserialize;

/// The most gossip links that a node ever has at once, of all kinds.
pub const MAX_GOSSIP_LINKS: usize = 128;

/// The most links that a node may open to peers of its own choice.
pub const MAX_OUTBOUND: usize = 48;

/// How many links a node opens and takes. `C` is how other nodes are named, which in a file may be
/// by host name.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields, bound = "C: Deserialize<'de>")]
pub struct Settings<C = Contact> {
    /// A few nodes to learn the rest from.
    pub bootstrap: Vec<C>,
    /// Gossip links that the node opens, besides those between builders.
    pub outbound: usize,
    /// Nodes to keep a link to, besides the outbound ones.
    pub addnode: Vec<C>,
    /// Gossip links that the node takes. It takes fewer if [`MAX_GOSSIP_LINKS`] would be passed.
    pub max_inbound: usize,
    /// Courier links that a builder takes.
    pub max_couriers: usize,
    /// Their second links, for rescues, if the limit on open files allows fewer than that.
    #[serde(skip)]
    pub max_rescue_links: Option<usize>,
    /// Whether a full node makes room for a newcomer. Off, whoever fills the slots keeps them.
    pub evict_inbound: bool,
    /// Whether an outbound peer that brings nothing is replaced.
    pub rotate_outbound: bool,
}

impl<C> Settings<C> {
    /// The same settings, with each node's name turned into a contact.
    pub fn map_contacts(&self, contact: impl Fn(&C) -> Contact) -> Settings {
        let Self { outbound, max_inbound, max_couriers, evict_inbound, rotate_outbound, .. } =
            *self;
        Settings {
            bootstrap: self.bootstrap.iter().map(&contact).collect(),
            addnode: self.addnode.iter().map(&contact).collect(),
            outbound,
            max_inbound,
            max_couriers,
            max_rescue_links: self.max_rescue_links,
            evict_inbound,
            rotate_outbound,
        }
    }
}

impl<C> Default for Settings<C> {
    fn default() -> Self {
        Self {
            bootstrap: Vec::new(),
            addnode: Vec::new(),
            outbound: 8,
            max_inbound: 100,
            max_couriers: 16_000,
            max_rescue_links: None,
            evict_inbound: true,
            rotate_outbound: true,
        }
    }
}

/// This node, and the network that it belongs to.
#[derive(Clone, Debug)]
pub struct Membership {
    /// This node's identity.
    pub id: NodeId,
    /// Where it takes connections, or 0 if it takes none.
    pub listen_port: u16,
    /// The network.
    pub network: Arc<Network>,
}

/// What every node of one network knows alike.
#[derive(Clone, Debug, Default)]
pub struct Network {
    /// Tells networks apart, so that a node with the wrong file is turned away at the greeting.
    pub id: u64,
    /// The identities of the builders' nodes.
    pub builders: Vec<NodeId>,
    /// The builders that publish an address.
    pub published: Vec<Contact>,
}

impl Network {
    /// Whether this is a builder's node.
    pub fn is_builder(&self, id: NodeId) -> bool {
        self.builders.contains(&id)
    }
}

impl Membership {
    /// Whether we always keep a link to this node. Builders do to each other: to all while there
    /// are up to 65, and beyond that to the 32 on either side in the network's list.
    pub(super) fn is_fellow_builder(&self, other: NodeId) -> bool {
        let builders = &self.network.builders;
        let place = |id| builders.iter().position(|builder| *builder == id);
        place(self.id)
            .and_then(|ours| Some(ours.abs_diff(place(other)?)))
            .is_some_and(|apart| (1..=32).contains(&apart.min(builders.len() - apart)))
    }
}
