//! Everything that can be chosen about a node.

use ferro_chain::ChainParams;
use ferro_pool::Limits;
use ferro_relay::peers::{self, Membership};
use ferro_relay::{courier, gossip};
use serde::Deserialize;

use crate::SavedSettings;

/// A node's settings: one section for each part.
#[derive(Clone)]
pub struct Settings {
    /// Who this node is, and in which network.
    pub membership: Membership,
    /// How many links it opens and takes.
    pub peers: peers::Settings,
    /// The network's builders and blocks.
    pub params: ChainParams,
    /// The ed25519 secret that signs this node's blocks, if `params` lists it as a builder's.
    pub builder_secret: Option<[u8; 32]>,
    /// How it keeps and checks the chain.
    pub chain: ChainSettings,
    /// Its pool's limits. The size of a block is taken from `params`.
    pub pool: Limits,
    /// How it spreads packages.
    pub gossip: gossip::Settings,
    /// How it looks after its wallets' packages.
    pub saved: SavedSettings,
    /// How it takes them to the builders, and as a builder takes them in.
    pub courier: courier::Settings,
}

/// What each node chooses for itself about the chain.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChainSettings {
    /// Delete the bodies of all but this many recent blocks, and at least 24. Builders keep all.
    pub keep_blocks: Option<u32>,
    /// Delete the oldest bodies while all together are longer than this, but never the last two.
    pub keep_bytes: Option<u64>,
    /// Hashes added to each check of a simulated signature, to stand in for the cost of a real one.
    pub signature_extra_hashes: u32,
}
