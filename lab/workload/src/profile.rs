//! What a workload offers, and what it knows of the network that it is offered to.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How much traffic to offer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// How long submissions are scheduled for.
    pub duration: Duration,
    /// Ordinary transactions a second, outside bursts.
    pub tx_per_s: f64,
    /// Ordinary transactions a second inside a burst. Bursts take a fifteenth of the time: two
    /// seconds in every thirty. There are none unless this is above `tx_per_s`.
    pub burst_tx_per_s: f64,
    /// Rescues a second, on top of the ordinary traffic.
    pub rescues_per_s: f64,
    /// Further rescues a second, reported as a class of their own.
    pub exits_per_s: f64,
    /// How many workloads like this one load the network at once, this one included.
    pub shards: u32,
}

impl Profile {
    /// The share of the time that is spent in bursts.
    pub(super) const BURST_SHARE: f64 = 1.0 / 15.0;

    /// Ferrocoin's peak, scaled to `tx_per_s`: at 3,000, bursts reach 10,000. Twenty rescues a
    /// second are as many as scarce blocks can confirm while leaving room for other traffic.
    pub fn peak(tx_per_s: f64, duration: Duration) -> Self {
        Self {
            duration,
            tx_per_s,
            burst_tx_per_s: tx_per_s * 10.0 / 3.0,
            rescues_per_s: 20.0,
            exits_per_s: 0.0,
            shards: 1,
        }
    }

    /// Ordinary transactions a second, bursts included.
    pub fn mean_tx_per_s(&self) -> f64 {
        self.tx_per_s + (self.burst_tx_per_s - self.tx_per_s).max(0.0) * Self::BURST_SHARE
    }

    /// How many genesis coins to set aside: several times what a run spends on average.
    pub fn genesis_coins(&self) -> u32 {
        let per_s = self.mean_tx_per_s() + self.rescues_per_s + self.exits_per_s;
        (4.0 * per_s * self.duration.as_secs_f64() + 10_000.0) as u32
    }
}

/// The network's settings, as far as they decide where a wallet submits and what it must pay.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terrain {
    /// The nodes that wallets submit to, by their place in the network's list. At least one.
    pub entry_nodes: Vec<usize>,
    /// The size of a block.
    pub block_vbytes: u64,
    /// The time between blocks, or `None` if they are made only on request.
    pub block_interval: Option<Duration>,
    /// The cap of the smallest pool.
    pub pool_vbytes: u64,
}
