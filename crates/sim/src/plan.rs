//! What to simulate.

use ferro_relay::gossip;
use serde::Serialize;

/// Ferrocoin's peak.
pub const PEAK_TX_PER_S: f64 = 3_000.0;

/// The transactions that all simulated pools can hold together in about 12 GiB.
const POOLED_TXS: f64 = 30e6;

/// One run.
#[derive(Clone, Debug, Serialize, clap::Args)]
pub struct Plan {
    /// What happens to the network
    pub scenario: Scenario,
    /// Honest nodes, builders included
    #[arg(long, default_value_t = 200)]
    pub nodes: usize,
    /// Builders [default: a sixth of the nodes, and at most 40]
    #[arg(long)]
    pub builders: Option<usize>,
    /// The same seed gives the same run
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Simulated seconds of traffic
    #[arg(long, default_value_t = 20)]
    pub seconds: u64,
    /// Ordinary transactions a second [default: 3,000, or as many as fit in memory]
    #[arg(long)]
    pub tx_per_s: Option<f64>,
    /// Seconds between blocks
    #[arg(long, default_value_t = 10)]
    pub block_interval: u32,
    /// The size of a block
    #[arg(long, default_value_t = 30_000_000)]
    pub block_vbytes: u64,
    /// Whether packages also go straight to the builders
    #[arg(long, default_value = "on", action = clap::ArgAction::Set, value_parser = clap::builder::BoolishValueParser::new())]
    pub courier: bool,
    /// Every node's gossip settings.
    #[arg(skip)]
    pub gossip: gossip::Settings,
}

/// What happens to the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// Peak traffic with rescues, and nobody hostile
    Peak,
}

impl Plan {
    /// How many of the nodes are builders.
    pub fn builders(&self) -> usize {
        self.builders.unwrap_or((self.nodes / 6).min(40)).clamp(1, self.nodes)
    }

    /// The rate of ordinary traffic. Every node pools every transaction, so a large network gets
    /// thinned traffic.
    pub fn tx_per_s(&self) -> f64 {
        let affordable = POOLED_TXS / self.nodes as f64 / self.seconds as f64;
        self.tx_per_s.unwrap_or(affordable.min(PEAK_TX_PER_S).round())
    }
}
