//! What to simulate.

use std::time::Duration;

use ferro_launcher::on_or_off;
use ferro_relay::gossip;
use ferro_workload::Profile;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use crate::engine::Costs;
use crate::{Planted, Scenario, Trouble};

/// Ferrocoin's peak.
pub const PEAK_TX_PER_S: f64 = 3_000.0;
/// Closing all 900,000 channels in an hour.
const EXITS_PER_S: f64 = 250.0;
/// The sizes of a block and of a relay's pool.
const BLOCK_VBYTES: u64 = 30_000_000;
const POOL_VBYTES: u64 = 75_000_000;
/// Admissions that a run affords, over all its nodes. They fit in 24 GiB even if none confirms.
const ADMISSIONS: f64 = 30e6;

/// One run. Whatever is not given follows from the scenario and the number of nodes.
#[derive(Clone, Debug, Serialize, clap::Args)]
pub struct Plan {
    /// What happens to the network
    pub scenario: Scenario,
    /// What befalls the builders in `census`
    #[arg(long, value_enum, default_value_t)]
    pub trouble: Trouble,
    /// Honest nodes, builders included
    #[arg(long, default_value_t = 100, value_parser = at_least_one::<usize>)]
    pub nodes: usize,
    /// Builders [default: a sixth of the nodes, and at most 40]
    #[arg(long)]
    pub builders: Option<usize>,
    /// The size of the group in `group` and `tower`, which have one builder and one relay besides [default: 3 or 5]
    #[arg(long, value_parser = three_or_five)]
    pub members: Option<usize>,
    /// The same seed gives the same run
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Simulated seconds of traffic
    #[arg(long, default_value_t = 20, value_parser = at_least_one::<u64>)]
    pub seconds: u64,
    /// Ordinary transactions a second [default: 3,000, thinned to what fits in memory]
    #[arg(long)]
    pub tx_per_s: Option<f64>,
    /// Channels closed each second [default: 250 in `everything`, thinned likewise, and in `census`]
    #[arg(long)]
    pub exits_per_s: Option<f64>,
    /// Seconds between blocks [default: 60 for pins and withholding; 2 in `reorg`; else 10]
    #[arg(long, value_parser = at_least_one::<u32>)]
    pub block_interval: Option<u32>,
    /// The size of a block [default: 30,000,000, thinned with the traffic where pools are full]
    #[arg(long)]
    pub block_vbytes: Option<u64>,
    /// The size of a relay's pool, a quarter of a builder's [default: 75,000,000, thinned likewise]
    #[arg(long)]
    pub pool_vbytes: Option<u64>,
    /// Gossip links that each node opens
    #[arg(long, default_value_t = 8)]
    pub outbound: usize,
    /// Whether packages also go straight to the builders
    #[arg(long, default_value = "on", action = clap::ArgAction::Set)]
    #[arg(value_parser = on_or_off())]
    pub courier: bool,
    /// Every Nth relay has no courier
    #[arg(long, value_name = "N", value_parser = at_least_one::<usize>)]
    pub no_courier_every: Option<usize>,
    /// Every other relay's main loop is N times slower, in the second and third fifths of the traffic
    #[arg(long, value_name = "N", value_parser = at_least_one::<u32>)]
    pub starve: Option<u32>,
    /// Break every node on purpose, to see that the checks notice
    #[arg(long)]
    pub plant: Option<Planted>,
    /// Every node's gossip settings.
    #[arg(skip)]
    pub gossip: gossip::Settings,
    /// How fast the hosts are.
    #[arg(skip)]
    #[serde(skip)]
    pub costs: Costs,
}

impl Plan {
    /// How many of the nodes are builders.
    pub fn builders(&self) -> usize {
        self.builders.unwrap_or((self.nodes / 6).min(40)).clamp(1, self.nodes)
    }

    /// The rate of ordinary traffic. Every node pools every transaction, so a large network gets
    /// thinned traffic.
    pub fn tx_per_s(&self) -> f64 {
        let share = if self.scenario == Scenario::Everything { 0.3 } else { 1.0 };
        self.tx_per_s.unwrap_or((share * self.affordable_tx_per_s()).min(PEAK_TX_PER_S).ceil())
    }

    /// The rate of the mass exit.
    pub fn exits_per_s(&self) -> f64 {
        let affordable = (self.affordable_tx_per_s() / 4.0).min(EXITS_PER_S).ceil();
        self.exits_per_s.unwrap_or(
            if matches!(self.scenario, Scenario::Everything | Scenario::Census) {
                affordable
            } else {
                0.0
            },
        )
    }

    /// The time between blocks, or 0 if the scenario makes them.
    pub fn block_interval_s(&self) -> u32 {
        match self.scenario {
            scenario if scenario.heals() => 0,
            Scenario::Census => 0,
            // Quick blocks would decide most contests early, and carry what gossip failed to.
            Scenario::Pins
            | Scenario::Withhold
            | Scenario::Feeds
            | Scenario::HostileFeeds
            | Scenario::OneHonestPeer
            | Scenario::OneHonestRelay
            | Scenario::Droppers
            | Scenario::BadBuilders
            | Scenario::Islands
            | Scenario::SharedIsland
            | Scenario::Hostile
            | Scenario::Junk
            | Scenario::HostileJunk
            | Scenario::Everything => self.block_interval.unwrap_or(60),
            Scenario::Reorg | Scenario::SuddenReorg => self.block_interval.unwrap_or(2),
            _ => self.block_interval.unwrap_or(10),
        }
    }

    /// The size of a block.
    pub fn block_vbytes(&self) -> u64 {
        self.block_vbytes.unwrap_or_else(|| self.thinned(BLOCK_VBYTES))
    }

    /// The size of a relay's pool.
    pub fn pool_vbytes(&self) -> u64 {
        self.pool_vbytes.unwrap_or_else(|| self.thinned(POOL_VBYTES))
    }

    /// The size of a builder's pool.
    pub fn builder_pool_vbytes(&self) -> u64 {
        4 * self.pool_vbytes()
    }

    /// Where pools are filled, they and the blocks shrink with the traffic, so that it evicts as
    /// large a share of a pool as it does at peak. A rescue is about two payments in size.
    fn thinned(&self, vbytes: u64) -> u64 {
        let load = |tx_per_s: f64, exits_per_s: f64| {
            tx_per_s + 2.0 * (Profile::peak(tx_per_s, Duration::ZERO).rescues_per_s + exits_per_s)
        };
        let share = load(self.tx_per_s(), self.exits_per_s()) / load(PEAK_TX_PER_S, EXITS_PER_S);
        let share = if self.scenario.fills_pools() { share.min(1.0) } else { 1.0 };
        (vbytes as f64 * share) as u64
    }

    /// The plan that is really run. For `faults`, the seed draws the settings too, and `nodes` is
    /// the most that there can be.
    pub(crate) fn drawn(&self) -> Self {
        if self.scenario == Scenario::Census {
            // A builder needs a gigabit at this traffic.
            let costs = Costs { bits_per_s: 10 * self.costs.bits_per_s, ..self.costs.clone() };
            return Self { seconds: self.trouble.seconds()[2], costs, ..self.clone() };
        } else if !self.scenario.has_faults() {
            let (block, pool) = (self.block_vbytes(), self.pool_vbytes());
            let seconds = self.seconds + self.scenario.untimed_s();
            return Self {
                seconds,
                block_vbytes: Some(block),
                pool_vbytes: Some(pool),
                ..self.clone()
            };
        }
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed.rotate_left(32));
        let nodes = rng.random_range(self.nodes.min(3)..=self.nodes);
        let mut pick = |choices: &[u64]| choices.choose(rng).copied().unwrap_or_default();
        if self.scenario.has_group() {
            let members = self.members.unwrap_or(pick(&[3, 5]) as usize);
            let (nodes, tx_per_s) = (members + 2, self.tx_per_s.or(Some(1.0)));
            return Self {
                nodes,
                builders: Some(1),
                members: Some(members),
                tx_per_s,
                ..self.clone()
            };
        }
        Self {
            nodes,
            builders: Some(pick(&[1, 2, 3, 5]) as usize),
            tx_per_s: Some(self.tx_per_s.unwrap_or(pick(&[1, 10, 40]) as f64)),
            block_vbytes: Some(pick(&[20_000, 100_000, BLOCK_VBYTES])),
            pool_vbytes: Some(pick(&[120_000, POOL_VBYTES, POOL_VBYTES])),
            outbound: pick(&[3, 4, 8]) as usize,
            courier: pick(&[0, 1]) == 1,
            gossip: gossip::Settings { tick_ms: pick(&[20, 100, 300]), ..self.gossip.clone() },
            ..self.clone()
        }
    }

    fn affordable_tx_per_s(&self) -> f64 {
        // Thin relays admit little.
        let pools = if self.scenario == Scenario::Census { self.builders() } else { self.nodes };
        ADMISSIONS / pools as f64 / self.seconds as f64
    }
}

fn three_or_five(text: &str) -> Result<usize, &'static str> {
    text.parse().ok().filter(|size| [3, 5].contains(size)).ok_or("must be 3 or 5")
}

fn at_least_one<T: std::str::FromStr + Default + PartialEq>(text: &str) -> Result<T, &'static str> {
    text.parse()
        .ok()
        .filter(|value| *value != T::default())
        .ok_or("must be a whole number from 1 up")
}
