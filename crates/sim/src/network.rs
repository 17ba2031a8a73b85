//! The simulated network: who is in it, and how each node starts.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{BlockLibrary, BuilderKey, ChainParams, MemoryStore};
use ferro_node::{Disk, Node, Settings};
use ferro_relay::peers::{self, Membership};
use ferro_relay::{Contact, Direction, Moment, NodeId, Purpose};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Plan;
use crate::engine::{Costs, Host, Process, World};

const BOOTSTRAP_NODES: usize = 3;
const PORT: u16 = 18_644;
/// Nodes join at this rate, as fast as three bootstrap nodes can shake hands with room to spare.
const JOINS_PER_S: f64 = 2_000.0;
/// A network that has not linked up by then is run as it is.
const LINKING_LIMIT: Duration = Duration::from_secs(60);

/// The world, with what it takes to start any node in it again.
pub(crate) struct Network {
    pub(crate) world: World,
    pub(crate) builders: usize,
    pub(crate) nodes: usize,
    plan: Plan,
    secrets: Vec<[u8; 32]>,
    stores: Vec<Arc<MemoryStore>>,
    shared: Arc<peers::Network>,
    params: ChainParams,
    rng: ChaCha8Rng,
}

impl Network {
    /// Hosts for the plan's nodes, builders first, with nothing running.
    pub(crate) fn new(plan: &Plan) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(plan.seed);
        let builders = plan.builders();
        let secrets: Vec<[u8; 32]> = (0..builders).map(|_| rng.random()).collect();
        let contacts: Vec<Contact> = (0..plan.nodes)
            .map(|index| Contact {
                id: NodeId(secrets.get(index).map_or_else(|| rng.random(), BuilderKey::public_key)),
                address: address_of(index),
            })
            .collect();
        let published = contacts[..builders].to_vec();
        let ids: Vec<NodeId> = published.iter().map(|contact| contact.id).collect();
        let library = BlockLibrary::default();
        Self {
            builders,
            nodes: plan.nodes,
            secrets,
            stores: contacts.iter().map(|_| Arc::new(MemoryStore::sharing(&library))).collect(),
            params: ChainParams {
                builders: ids.iter().map(|id| id.0).collect(),
                block_vbytes: plan.block_vbytes,
                block_interval_s: plan.block_interval,
            },
            shared: Arc::new(peers::Network { id: plan.seed, builders: ids, published }),
            world: World::new(contacts, Costs::default()),
            plan: plan.clone(),
            rng,
        }
    }

    /// Starts every node, and runs until they have found each other as real ones would.
    pub(crate) fn link_up(&mut self, mut on_step: impl FnMut(Moment)) {
        let mut started = 0;
        let mut next_look = Moment::START;
        while self.world.now() - Moment::START < LINKING_LIMIT {
            let due = ((self.world.now() - Moment::START).as_secs_f64() * JOINS_PER_S) as usize;
            while started < self.nodes.min(due) {
                self.start(started);
                started += 1;
            }
            self.world.step();
            on_step(self.world.now());
            if self.world.now() >= next_look {
                next_look += Duration::from_secs(1);
                let wanted = peers::Settings::default().outbound.min((self.nodes - 1) / 4);
                if self.world.survey(|_, host| is_linked(host, wanted)).into_iter().all(|is| is) {
                    break;
                }
            }
        }
    }

    /// Starts a node from what is on its disk.
    pub(crate) fn start(&mut self, index: usize) {
        let (settings, seed) = (self.settings(index), self.rng.random());
        let host = self.world.host_mut(index);
        let disk = Disk {
            chain: self.stores[index].clone(),
            saved: host.storage.saved.clone().into_iter().collect(),
            contacts: host.storage.contacts.clone(),
        };
        let node = Node::new(settings, disk, seed, host.clock()).expect("the disk is undamaged");
        host.start(Process::Honest(Box::new(node)));
    }

    pub(crate) fn settings(&self, index: usize) -> Settings {
        let contacts = self.world.contacts();
        let id = contacts[index].id;
        let bootstrap = contacts.iter().take(BOOTSTRAP_NODES).filter(|other| other.id != id);
        Settings {
            membership: Membership { id, listen_port: PORT, network: self.shared.clone() },
            peers: peers::Settings {
                bootstrap: bootstrap.copied().collect(),
                ..Default::default()
            },
            params: self.params.clone(),
            builder_secret: self.secrets.get(index).copied(),
            chain: Default::default(),
            pool: Default::default(),
            gossip: self.plan.gossip.clone(),
            saved: Default::default(),
            courier: ferro_relay::courier::Settings {
                enabled: self.plan.courier,
                ..Default::default()
            },
        }
    }

    /// The builders that are running.
    pub(crate) fn running_builders(&self) -> impl Iterator<Item = (usize, &Node)> {
        (0..self.builders).filter_map(|index| Some((index, self.world.host(index).node()?)))
    }
}

/// Spreads hosts over many address groups.
fn address_of(index: usize) -> SocketAddr {
    ([20 + (index % 64) as u8, (index / 64 % 64) as u8, (index / 4096) as u8, 1], PORT).into()
}

fn is_linked(host: &Host, wanted: usize) -> bool {
    host.node().is_some_and(|node| {
        let peers = node.peers().iter().map(|info| info.peer);
        let opened =
            peers.filter(|p| (p.direction, p.purpose) == (Direction::Outbound, Purpose::Gossip));
        node.is_ready() && opened.count() >= wanted
    })
}
