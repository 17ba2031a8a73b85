//! Every number that the rules depend on.

use ferro_linearize::{FeeRate, MAX_TXS};
use serde::Deserialize;

use crate::SatRate;
use crate::graph::ClusterLimit;

/// A pool's settings. The defaults are those of the specification, for a relay.
///
/// A node's file cannot change the sizes that the specification fixes. Tests shrink them.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The cap on all pooled transactions together.
    pub max_vbytes: u64,
    /// How far replacements may take the pool over its cap. It is at least one cluster.
    pub headroom_percent: u64,
    /// The size of a block, which decides what "would make the next block".
    #[serde(skip)]
    pub block_vbytes: u64,
    /// The lowest that the floor goes.
    pub min_relay_sat_per_vbyte: SatRate,
    /// What a replacement pays for each serialized byte, and how far eviction lifts the floor above
    /// what it evicted.
    pub incremental_sat_per_byte: SatRate,
    /// The most transactions in a package. More than 64 counts as 64.
    #[serde(skip)]
    pub package_txs: usize,
    /// The largest package.
    #[serde(skip)]
    pub package_vbytes: u32,
    /// The most transactions in a cluster. More than 64 counts as 64.
    #[serde(skip)]
    pub cluster_txs: usize,
    /// The largest cluster.
    #[serde(skip)]
    pub cluster_vbytes: u32,
    /// The largest transaction.
    #[serde(skip)]
    pub tx_vbytes: u32,
    /// The largest version 3 transaction.
    #[serde(skip)]
    pub truc_vbytes: u32,
    /// The largest version 3 transaction with an unconfirmed parent.
    #[serde(skip)]
    pub truc_child_vbytes: u32,
    /// The most clusters in which one package may have conflicts. It bounds the linearizing that
    /// one message can ask for.
    #[serde(skip)]
    pub conflict_clusters: usize,
    /// The memory kept for displaced transactions, against a flood of replacements.
    pub displaced_bytes: usize,
    /// The linearizing done before the tip changes, so that a block which touches thousands of hard
    /// clusters cannot hold the tip back. [`Pool::improve`](crate::Pool::improve) does the rest.
    #[serde(skip)]
    pub tip_change_ops: u64,
    /// Which defences are on.
    pub defences: Defences,
}

/// Switches for showing that an attack succeeds without its defence. All are on by default.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Defences {
    /// A version 3 child may replace its sibling.
    pub sibling_eviction: bool,
    /// A package may buy its way into a full cluster.
    pub cluster_eviction: bool,
    /// A lighter witness may take the place of a pooled one.
    pub witness_swap: bool,
    /// A replacement must improve the feerate diagram, and not only pay more in all.
    pub feerate_diagram: bool,
    /// A replacement must pay all that its conflicts paid, and not only a higher feerate.
    pub total_fee: bool,
    /// Displaced transactions come back when their conflicts go.
    pub restoration: bool,
    /// The floor falls to each block's price, so that flushing the pool does not keep it high.
    pub falling_floor: bool,
    /// A full relay drops well-paying chunks that the blocks of two builders have left out.
    pub drop_passed_over: bool,
}

impl Limits {
    /// The minimum relay feerate.
    pub fn min_relay_feerate(&self) -> FeeRate {
        self.min_relay_sat_per_vbyte.feerate()
    }

    /// The most that the pool ever holds: its cap and its headroom.
    pub fn ceiling_vbytes(&self) -> u64 {
        let share = self.max_vbytes.saturating_mul(self.headroom_percent) / 100;
        self.max_vbytes.saturating_add(share.max(self.cluster_vbytes.into()))
    }

    pub(crate) fn cluster_limit(&self) -> ClusterLimit {
        ClusterLimit { txs: self.cluster_txs, vbytes: self.cluster_vbytes.into() }
    }

    /// Brings the counts within what a 64-bit set can hold.
    pub(crate) fn clamped(self) -> Self {
        Self {
            package_txs: self.package_txs.min(MAX_TXS),
            cluster_txs: self.cluster_txs.min(MAX_TXS),
            ..self
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_vbytes: 75_000_000,
            headroom_percent: 10,
            block_vbytes: 30_000_000,
            min_relay_sat_per_vbyte: SatRate::whole(1),
            incremental_sat_per_byte: SatRate::whole(1),
            package_txs: 64,
            package_vbytes: 101_000,
            cluster_txs: 64,
            cluster_vbytes: 101_000,
            tx_vbytes: 100_000,
            truc_vbytes: 10_000,
            truc_child_vbytes: 1_000,
            conflict_clusters: 100,
            displaced_bytes: 32 << 20,
            tip_change_ops: 500_000,
            defences: Defences::default(),
        }
    }
}

impl Default for Defences {
    fn default() -> Self {
        Self {
            sibling_eviction: true,
            cluster_eviction: true,
            witness_swap: true,
            feerate_diagram: true,
            total_fee: true,
            restoration: true,
            falling_floor: true,
            drop_passed_over: true,
        }
    }
}
