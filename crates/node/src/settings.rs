//! Everything that can be chosen about a node.

use ferro_chain::ChainParams;
use ferro_pool::Limits;
use ferro_relay::gossip;
use ferro_relay::peers::{self, Membership};
use serde::Deserialize;

use crate::{GroupSettings, SavedSettings};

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
    pub courier: ferro_delivery::Settings,
    /// The nodes with which it shares its saved packages.
    pub group: GroupSettings,
}

/// What each node chooses for itself about the chain.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChainSettings {
    /// Delete the bodies of all but this many recent blocks, and at least 24. Builders keep all.
    ///
    /// It gains disk: 42 MB for each full block that goes. It is off because clients may ask for old
    /// blocks, and a deeper reorganization makes this node fetch a snapshot of the coins and
    /// restart. Set it at a relay whose disk would fill, if other relays keep all. See
    /// `journal/few-blocks.md`.
    pub keep_blocks: Option<u32>,
    /// Delete the oldest bodies while all together are longer than this, but never the last two.
    ///
    /// It gains a bound that saved packages cannot raise: it was made to fit a relay into 450 MB, where 14
    /// full blocks take 810. The coins still grow by 16 MB a block. It is off for the same reasons as
    /// `keep_blocks`, and makes that restart likelier. Set it only where that one cannot free enough. See
    /// `journal/few-blocks.md`.
    pub keep_bytes: Option<u64>,
    /// Whether a relay that prunes keeps a snapshot of the coins, which it does unless this is false.
    ///
    /// Going without saves about as much disk as the coins take. But the relay can then bring no node to its tip that
    /// is further behind than its blocks go, nor the builders if they all lose their chains. See `journal/snapshots.md`.
    pub keep_snapshot: Option<bool>,
    /// Hashes added to each check of a simulated signature, to stand in for the cost of a real one.
    ///
    /// It gains a user nothing, and is 0 because it only burns CPU. Set it in a test in which checking
    /// signatures must be dear, as the hostile benchmark does (`journal/hostile-benchmark.md`). Its own
    /// effect was not measured.
    pub signature_extra_hashes: u32,
}

impl Settings {
    /// Those of the saved packages, with what the others say of them.
    pub(crate) fn of_saved(&self) -> SavedSettings {
        SavedSettings {
            couriers_all: self.courier.every_transaction,
            is_member: !self.group.members.is_empty(),
            ..self.saved.clone()
        }
    }
}
