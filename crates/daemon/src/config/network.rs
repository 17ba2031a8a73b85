//! The network file, which every node of a network has a copy of.

use std::collections::BTreeSet;
use std::path::Path;

use ferro_chain::hashing::sha256;
use ferro_chain::{ALL_GENESIS_COINS, ChainParams, SHOWN_GENESIS_COINS};
use ferro_relay::peers::Network;
use ferro_transport::Latency;
use ferro_wire::NodeId;
use serde::{Deserialize, Serialize};

use super::{Address, ConfigError, NodeAddress, Source};

/// What all nodes of a network agree on, and where to find some of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkFile {
    /// The size of the largest block.
    pub block_vbytes: u64,
    /// The time between blocks. With 0, they are made only on request.
    pub block_interval_s: u32,
    /// How many genesis coins there are. Without it, all 2³².
    #[serde(skip_serializing_if = "Option::is_none")]
    pub genesis_coins: Option<u32>,
    /// Delay that nodes add to their links, for networks that are not really spread out.
    ///
    /// It gains realistic times on one machine, and nothing that was measured as a gain. It is off because
    /// it only slows a real network. Turn it on for tests and benchmarks on loopback. See
    /// `journal/transport.md`.
    pub latency: Latency,
    /// A few nodes to learn the rest from.
    pub bootstrap: Vec<NodeAddress>,
    /// The builders, in the order of their turns.
    pub builders: Vec<Builder>,
}

/// A node that makes blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Builder {
    /// Its public key, which names its node and checks its blocks.
    pub id: NodeId,
    /// Where couriers and other builders reach it, if it publishes that.
    pub address: Option<Address>,
}

impl NetworkFile {
    /// Reads and checks the file.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let source = Source::read(path, &[])?;
        let file: Self = source.parse()?;
        let ids: BTreeSet<NodeId> = file.builders.iter().map(|builder| builder.id).collect();
        source.require(!ids.is_empty(), "builders", "is empty: add a [[builders]] with an `id`")?;
        source.require(ids.len() == file.builders.len(), "builders", "must not repeat an `id`")?;
        source.require(ids.len() <= 128, "builders", "must not be more than 128")?;
        source.require_in(1_000..=1_000_000_000, "block_vbytes", file.block_vbytes)?;
        if let Some(coins) = file.genesis_coins {
            source.require_in(SHOWN_GENESIS_COINS..=u32::MAX, "genesis_coins", coins)?;
        }
        Ok(file)
    }

    /// The rules of its chain.
    pub fn chain_params(&self) -> ChainParams {
        ChainParams {
            builders: self.builders.iter().map(|builder| builder.id.0).collect(),
            block_vbytes: self.block_vbytes,
            block_interval_s: self.block_interval_s,
            genesis_coins: self.genesis_coins.map_or(ALL_GENESIS_COINS, u64::from),
        }
    }

    /// What the peer protocol needs. The id covers what decides which blocks are valid, and no
    /// address, so that builders can move.
    pub fn network(&self) -> Network {
        let builders: Vec<NodeId> = self.builders.iter().map(|builder| builder.id).collect();
        let mut rules = self.block_vbytes.to_le_bytes().to_vec();
        rules.extend(builders.iter().flat_map(|id| id.0));
        rules.extend(self.genesis_coins.iter().flat_map(|coins| coins.to_le_bytes()));
        let id = u64::from_le_bytes(*sha256(&[&rules]).first_chunk().expect("a hash is longer"));
        Network { id, builders, published: self.published().map(|node| node.contact()).collect() }
    }

    /// The builders that publish an address.
    pub fn published(&self) -> impl Iterator<Item = NodeAddress> {
        let address = |builder: &Builder| {
            Some(NodeAddress { id: builder.id, address: builder.address.clone()? })
        };
        self.builders.iter().filter_map(address)
    }
}

impl Default for NetworkFile {
    fn default() -> Self {
        let ChainParams { block_vbytes, block_interval_s, .. } = ChainParams::default();
        let (genesis_coins, bootstrap, builders) = Default::default();
        Self {
            block_vbytes,
            block_interval_s,
            genesis_coins,
            latency: Latency::None,
            bootstrap,
            builders,
        }
    }
}
