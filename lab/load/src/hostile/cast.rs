//! Starts the benchmark's network, and says which node plays which part.

use std::hint::black_box;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, TcpListener};
use std::ops::Range;
use std::time::Duration;

use bitcoin::secp256k1::{Message, PublicKey, Secp256k1, SecretKey, constants};
use cpu_time::ThreadTime;
use ferro_attack::{Aim, Kind};
use ferro_chain::hashing::sha256;
use ferro_launcher::{NodeEntry, Override, ScratchNetwork};
use ferro_wire::NodeId;
use serde::Deserialize;
use tokio::task::block_in_place;
use tokio::time::timeout;

use super::class::Class;
use super::{ATTACKS, Options};
use crate::channel::Path;
use crate::{LoadError, trace};

/// The wallets' nodes that have parts of their own. They are the last in the list.
pub(super) const LATECOMERS: usize = 4;
const USUAL_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
/// Its peers see the lone node dial from the usual address, so only the attacker finds it here.
const HIDDEN_ADDRESS: IpAddr = IpAddr::V6(Ipv6Addr::LOCALHOST);

/// The parts, by places in the list of nodes.
#[derive(Clone)]
pub(super) struct Cast {
    /// Just over 5% of the builders, which take the floods and most other attacks.
    pub(super) flooded_builders: Range<usize>,
    /// As many others, which take the jam. The floods would put the jammer's own links out.
    pub(super) jammed_builders: Range<usize>,
    /// The builders that nobody attacks. They make the blocks.
    pub(super) spared_builders: Range<usize>,
    /// The relays that nobody floods.
    pub(super) relays: Range<usize>,
    /// A flooded wallet's node for each setting of the courier: on, and off.
    pub(super) flooded_wallets: [usize; 2],
    /// A wallet's node without a courier, which nobody floods.
    pub(super) gossiper: usize,
    /// A wallet's node without a courier, and with one outbound link.
    pub(super) lone: usize,
    /// The other end of that link.
    pub(super) next_hop: usize,
    pub(super) signature_extra_hashes: u32,
    pub(super) block_vbytes: u64,
    pub(super) relay_pool_vbytes: u64,
    pub(super) builder_pool_vbytes: u64,
}

impl Cast {
    /// The parts in a list of this many nodes, for a network whose sizes are yet to be given.
    pub(super) fn new(nodes: usize, builders: usize) -> Self {
        let (victims, first) = (Aim::Builders.choose(nodes, builders, 0).len(), nodes - LATECOMERS);
        Self {
            flooded_builders: 0..victims,
            jammed_builders: victims..2 * victims,
            spared_builders: 2 * victims..builders,
            relays: builders..first,
            flooded_wallets: [first, first + 2],
            gossiper: first + 1,
            lone: first + 3,
            next_hop: first - 1,
            signature_extra_hashes: 0,
            block_vbytes: 0,
            relay_pool_vbytes: 0,
            builder_pool_vbytes: 0,
        }
    }

    pub(super) async fn assemble(options: &Options) -> Result<(ScratchNetwork, Self), LoadError> {
        let ferro_launcher::Options { nodes, builders, .. } = options.network;
        let first = nodes - LATECOMERS;
        let mut cast = Self {
            signature_extra_hashes: hashes_per_signature(),
            block_vbytes: options.scaled(options.network.block_vbytes),
            relay_pool_vbytes: options.scaled(options.network.pool_vbytes.unwrap_or_default()),
            builder_pool_vbytes: options.scaled(options.network.builder_pool_vbytes.unwrap_or(0)),
            ..Self::new(nodes, builders)
        };
        let mut shape = ferro_launcher::Options {
            nodes: first,
            block_interval_s: 0,
            block_vbytes: cast.block_vbytes,
            pool_vbytes: Some(cast.relay_pool_vbytes),
            builder_pool_vbytes: Some(cast.builder_pool_vbytes),
            exceptions: cast.exceptions(),
            ..options.network.clone()
        };
        shape.overrides.insert(0, Override::new("log", trace::NODES_LOG));
        let mut network = ScratchNetwork::start(&options.node_program, shape.clone()).await?;
        shape.nodes = cast.lone;
        let links = shape.outbound.min(first / 2);
        block_in_place(|| network.grow(&options.node_program, &shape, USUAL_ADDRESS, links))?;

        // The relay with the fewest links is the least likely to send the lone node elsewhere.
        let mut relays = Vec::new();
        for relay in cast.relays.clone() {
            relays.push((peers(&network.nodes()[relay]).await?.len(), relay));
        }
        let contacts = network.directory().contacts()?;
        let chosen = contacts[relays.iter().min().map_or(cast.next_hop, |(_, relay)| *relay)];
        let bootstrap = Override::new("peers.bootstrap", vec![chosen.to_string()]);
        shape.exceptions.push((cast.lone, bootstrap));
        shape.nodes = nodes;
        let address = if has_hiding_place() { HIDDEN_ADDRESS } else { USUAL_ADDRESS };
        block_in_place(|| network.grow(&options.node_program, &shape, address, 1))?;
        let linked = peers(&network.nodes()[cast.lone]).await?;
        let next_hop = contacts.iter().position(|contact| linked.contains(&contact.id));
        cast.next_hop = next_hop.unwrap_or(cast.next_hop);
        Ok((network, cast))
    }

    /// How many honest nodes the lone node has links to. Without IPv6, others may have dialled it.
    pub(super) async fn lone_links(&self, network: &ScratchNetwork) -> Option<usize> {
        let linked = timeout(Duration::from_secs(2), peers(&network.nodes()[self.lone]));
        let (linked, honest) = (linked.await.ok()?.ok()?, network.directory().contacts().ok()?);
        Some(honest.iter().filter(|node| linked.contains(&node.id)).count())
    }

    /// The nodes that an attack is aimed at. None stands for the kind's own choice.
    pub(super) fn targets(&self, kind: Kind) -> Vec<usize> {
        let builders = self.flooded_builders.clone();
        match kind.aim() {
            _ if kind == Kind::FlightJam => self.jammed_builders.clone().collect(),
            Aim::Builders => builders.collect(),
            Aim::Wallet => self.flooded_wallets.to_vec(),
            Aim::BuildersAndWallet => builders.chain(self.flooded_wallets).collect(),
            Aim::Route => vec![self.next_hop, self.lone],
            // A storm strikes at eight nodes: the victims first, and then ordinary relays.
            Aim::Relays => {
                let victims = builders.chain(self.flooded_wallets).chain([self.gossiper]);
                victims.chain(self.relays.clone()).take(8).collect()
            }
            Aim::Everyone => Vec::new(),
        }
    }

    /// The node that the wallet of its `nth` rescue uses.
    pub(super) fn entry_node(&self, class: Class, path: Path, nth: usize) -> usize {
        match (class, path) {
            (Class::OnePeer, _) => self.lone,
            // Its entry follows the last node's.
            (Class::Gateway, _) => self.lone + 1,
            (Class::Flooded, _) => self.flooded_wallets[usize::from(path == Path::Gossip)],
            (_, Path::Gossip) => self.gossiper,
            _ => self.relay(nth),
        }
    }

    /// The builder that makes the rival branch of the reorganization, on one machine.
    pub(super) fn reorganizer(&self) -> usize {
        self.spared_builders.end - 1
    }

    /// Goes round the ordinary relays, and so round the regions.
    pub(super) fn relay(&self, nth: usize) -> usize {
        self.relays.start + nth % self.relays.len()
    }

    /// The nodes that pay for each simulated signature what a real one would cost.
    pub(super) fn victims(&self) -> impl Iterator<Item = usize> {
        (0..self.spared_builders.start).chain(self.flooded_wallets).chain([self.lone])
    }

    pub(super) fn exceptions(&self) -> Vec<(usize, Override)> {
        let hashes = Override::new("chain.signature_extra_hashes", self.signature_extra_hashes);
        let mut exceptions: Vec<_> = self.victims().map(|node| (node, hashes.clone())).collect();
        for node in [self.gossiper, self.flooded_wallets[1], self.lone] {
            exceptions.push((node, Override::new("courier.enabled", false)));
        }
        exceptions.push((self.lone, Override::new("peers.outbound", 1)));
        exceptions.push((self.lone, Override::new("peers.rotate_outbound", false)));
        exceptions
    }
}

/// Whether these options are the benchmark, or only something like it.
pub(super) fn is_full_size(options: &Options) -> bool {
    let ferro_launcher::Options { nodes, builders, ref overrides, .. } = options.network;
    let size = (nodes, builders, options.span.as_secs(), options.scale_percent);
    let has_usual_traffic = options.traffic.profile.tx_per_s >= 3_000.0;
    let has_all_attacks = options.attacks == ATTACKS && options.reorganizes;
    size == (48, 8, 40, 100) && has_usual_traffic && has_all_attacks && overrides.is_empty()
}

pub(super) fn has_hiding_place() -> bool {
    TcpListener::bind((HIDDEN_ADDRESS, 0)).is_ok()
}

async fn peers(node: &NodeEntry) -> Result<Vec<NodeId>, LoadError> {
    #[derive(Deserialize)]
    struct Peer {
        node_id: NodeId,
    }
    let peers: Vec<Peer> = node.client()?.call("getpeerinfo", ()).await?;
    Ok(peers.into_iter().map(|peer| peer.node_id).collect())
}

/// How many rounds of SHA-256 cost this machine as much as checking one ECDSA signature.
pub(super) fn hashes_per_signature() -> u32 {
    let rounds = 1_000;
    let hash = least_time(|| _ = black_box((0..rounds).fold([0; 32], |hash, _| sha256(&[&hash]))));
    (signature_time().div_duration_f64(hash) * f64::from(rounds)) as u32
}

/// How long this machine takes to check one ECDSA signature.
pub(crate) fn signature_time() -> Duration {
    let (context, digest) = (Secp256k1::new(), Message::from_digest([7; 32]));
    let secret = SecretKey::from_slice(&constants::ONE).expect("1 is a private key");
    let (key, signature) = (secret.public_key(&context), context.sign_ecdsa(&digest, &secret));
    let key = key.serialize();
    least_time(|| {
        let key = PublicKey::from_slice(black_box(&key)).expect("it was just serialized");
        black_box(context.verify_ecdsa(&digest, &signature, &key)).expect("it was just signed");
    })
}

/// The CPU time of the quickest of many tries, which is the one that nothing disturbed.
fn least_time(work: impl Fn()) -> Duration {
    let time = |_| {
        let start = ThreadTime::now();
        (0..10).for_each(|_| work());
        start.elapsed() / 10
    };
    (0..50).map(time).min().unwrap_or_default()
}
