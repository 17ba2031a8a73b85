//! What a seed chooses once for its whole history. Each history leaves out some kinds of action
//! and has much of others, which reaches corners that an even mix would not.

use std::fmt;

use ferro_node::Settings;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::actions::Action;
use crate::rig;

/// The builder that makes every block.
pub const MINER: usize = 0;

#[derive(Clone, Debug)]
pub struct Setup {
    /// Whether the node under test is a relay that gets blocks from [`MINER`], or that builder.
    pub is_relay: bool,
    pub is_pruned: bool,
    /// Whether a relay hears the miner's prices, or has only blocks to go by.
    pub hears_reports: bool,
    pub block_vbytes: u64,
    pub pool_vbytes: u64,
    pub cluster_txs: usize,
    /// Whether the pool's own store of displaced packages is on. It hides some missed wake-ups.
    pub restoration: bool,
    /// How many blocks a confirmed or conflicted record is kept for.
    pub keep_blocks: u32,
    pub quota_bytes: u64,
    /// Whether calls come from a router, which may not know of the latest records.
    pub is_routed: bool,
    /// Whether the slow pass over waiting records runs. It hides missed wake-ups.
    pub has_rechecks: bool,
    /// The longest that a write takes.
    pub write_ms: u64,
    /// The chance that a transaction with no unconfirmed parent has version 3.
    pub version_3: f64,
    /// The chance of padding.
    pub large_txs: f64,
    /// The chance of a heavy, a lighter or an invalid witness.
    pub odd_witnesses: f64,
    /// The chance of a lock that a reorganization can make unmet.
    pub locks: f64,
    /// The chance that a rung spends other coins than the one below it.
    pub own_coins: f64,
    /// The chance that another action starts before the node has come to rest.
    pub overlaps: f64,
    /// The chance that the power fails in the middle of a step.
    pub crashes: f64,
    /// The chance that a step ends by asking for every status. Asking can wake a record.
    pub questions: f64,
    pub weights: Vec<(Action, u32)>,
    /// Whether a second relay with the same settings runs beside the node under test.
    pub has_twin: bool,
}

impl Setup {
    pub fn new(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let is_relay = rng.random_bool(0.35);
        let weight =
            |&(action, weight): &(Action, u32)| (action, weight * pick(rng, &[0, 1, 1, 4]));
        let mut weights: Vec<_> = Action::WEIGHTS.iter().map(weight).collect();
        weights.push((Action::Package, 20));
        Self {
            is_relay,
            is_pruned: is_relay && rng.random_bool(0.5),
            hears_reports: is_relay && rng.random_bool(0.5),
            block_vbytes: pick(rng, &[1_300, 2_000, 4_000, 100_000]),
            pool_vbytes: pick(rng, &[1_500, 3_000, 6_000, 1_000_000]),
            cluster_txs: pick(rng, &[3, 5, 8, 64]),
            restoration: rng.random_bool(0.3),
            keep_blocks: pick(rng, &[24, 30, 50, 144]),
            quota_bytes: pick(rng, &[4_000, 12_000, 1 << 30, 1 << 30, 1 << 30]),
            is_routed: rng.random_bool(0.3),
            has_rechecks: rng.random_bool(0.2),
            write_ms: pick(rng, &[0, 5, 300]),
            version_3: pick(rng, &[0.0, 0.3, 0.8]),
            large_txs: pick(rng, &[0.0, 0.1, 0.5, 0.9]),
            odd_witnesses: pick(rng, &[0.0, 0.05, 0.4]),
            locks: pick(rng, &[0.0, 0.0, 0.2]),
            own_coins: pick(rng, &[0.0, 0.3, 0.7]),
            overlaps: pick(rng, &[0.0, 0.1, 0.4]),
            crashes: pick(rng, &[0.0, 0.02, 0.1]),
            questions: pick(rng, &[0.1, 0.1, 1.0]),
            weights,
            has_twin: false,
        }
    }

    /// The quota is ample, since the model does not follow how a fired record counts in it.
    pub fn of_tower(seed: u64) -> Self {
        let mut setup = Self { quota_bytes: 1 << 30, ..Self::new(seed) };
        let others: u32 = setup.weights.iter().map(|(_, weight)| weight).sum();
        setup.weights.push((Action::Rows, others / 2));
        setup
    }

    /// Nothing but calls and blocks happens to the node under test, and its pool has room.
    pub fn of_twins(seed: u64) -> Self {
        use Action::{Abandon, Block, Bump, Ladder, Package, Reorganize, Repeat, Rows};
        let mut setup = Self {
            is_relay: true,
            is_pruned: false,
            hears_reports: false,
            block_vbytes: 100_000,
            pool_vbytes: 1_000_000,
            cluster_txs: 64,
            restoration: false,
            is_routed: false,
            overlaps: 0.0,
            crashes: 0.0,
            questions: 0.0,
            has_twin: true,
            ..Self::of_tower(seed)
        };
        let actions = [Package, Ladder, Repeat, Bump, Abandon, Block, Reorganize];
        setup.weights.retain(|(action, _)| actions.contains(action));
        setup.weights.push((Rows, 120));
        setup
    }

    /// The host of the node under test.
    pub fn subject(&self) -> usize {
        usize::from(self.is_relay)
    }

    pub fn settings(&self) -> Vec<Settings> {
        let relays = self.subject() + usize::from(self.has_twin);
        let mut all = rig::network(1, relays, self.block_vbytes, self.hears_reports);
        all[self.subject()..].iter_mut().for_each(|subject| self.apply(subject));
        all
    }

    fn apply(&self, subject: &mut Settings) {
        subject.chain.keep_blocks = self.is_pruned.then_some(24);
        subject.saved.keep_blocks = self.keep_blocks;
        subject.saved.quota_bytes = self.quota_bytes;
        subject.saved.rechecks_per_s = if self.has_rechecks { 4 } else { 0 };
        subject.pool.max_vbytes = self.pool_vbytes;
        subject.pool.cluster_txs = self.cluster_txs;
        subject.pool.cluster_vbytes = (self.pool_vbytes / 2).clamp(1_500, 101_000) as u32;
        subject.pool.defences.restoration = self.restoration;
    }
}

impl fmt::Display for Setup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { block_vbytes, pool_vbytes, cluster_txs, keep_blocks, restoration, .. } = self;
        let role = match (self.is_relay, self.is_pruned) {
            (false, _) => "builder",
            (true, false) => "relay",
            (true, true) => "pruned relay",
        };
        write!(f, "A {role}. Blocks of {block_vbytes} vB, a pool of {pool_vbytes} vB, ")?;
        write!(f, "clusters of {cluster_txs}, records kept for {keep_blocks} blocks, ")?;
        write!(f, "a quota of {} bytes, ", self.quota_bytes)?;
        write!(f, "the pool's own restoration {}.", if *restoration { "on" } else { "off" })
    }
}

fn pick<T: Copy>(rng: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}
