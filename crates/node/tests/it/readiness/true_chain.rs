//! Relays under random cuts, rulings, restarts, pruning and reorganizations, judged against the builder's chain.
//!
//! `CHAIN_SEEDS=5000` runs more histories.

use std::time::Duration;

use ferro_chain::{BlockHash, ChainView};
use ferro_node::{BlockCall, Call};
use ferro_wire::Moment;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{layout, publish};
use crate::rig::Rig;

const RELAYS: usize = 4;
/// The only relay that rules blocks out. No other depends on it, since it may never follow the chain again.
const DISSENTER: usize = RELAYS;

struct History {
    rig: Rig,
    rng: ChaCha8Rng,
    seed: u64,
    /// When the builder's chain first had each height.
    reached_at: Vec<Moment>,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let links = Vec::from_iter((1..=RELAYS).map(|relay| (relay, rng.random_range(0..relay))));
        let mut settings = layout(1, RELAYS, &links);
        for relay in &mut settings[1..] {
            relay.chain.keep_bytes = rng.random_bool(0.5).then_some(1);
        }
        // It then has no source of snapshots, unless the builder is its peer.
        publish(&mut settings[DISSENTER], &[]);
        let mut rig = Rig::new(settings, seed);
        rig.hosts.iter_mut().for_each(|host| host.may_restart = true);
        rig.run_s(5);
        Self { rig, rng, seed, reached_at: vec![Moment::START] }
    }

    fn step(&mut self) {
        let (relay, height) = (self.rng.random_range(1..=RELAYS), self.rig.height(0));
        let count = [1, 1, 2, 5, 20][self.rng.random_range(0..5)];
        match self.rng.random_range(0..12) {
            0..3 => self.mine(count),
            3 | 4 if height > 0 => {
                let depth = self.rng.random_range(1..=height.min(8));
                self.rule_out(0, self.rig.node(0).chain().hash_at(height + 1 - depth).unwrap());
                self.mine(depth + count);
            }
            5 | 6 => self.rig.cut(self.rng.random_range(0..relay), relay),
            7 => self.rig.restart(relay),
            8 => self.rig.restart_emptied(relay),
            9 if self.rig.height(DISSENTER) > 0 => {
                self.rule_out(DISSENTER, self.rig.node(DISSENTER).chain().tip().hash);
            }
            _ => self.rig.cuts.clear(),
        }
        for _ in 0..self.rng.random_range(1..20) {
            self.rig.run_s(1);
            (1..=RELAYS).for_each(|relay| self.check_read(relay));
        }
    }

    fn mine(&mut self, blocks: u32) {
        self.rig.mine(0, blocks);
        self.reached_at.resize(self.rig.height(0) as usize + 1, self.rig.now);
    }

    fn rule_out(&mut self, host: usize, block: BlockHash) {
        let id = self.rig.call(host, Call::Block(BlockCall::Invalidate(block)));
        self.rig.happens(5, |rig| rig.replies.iter().any(|reply| reply.0 == id));
    }

    /// A read with no label lacks no block for over 30 s, and no thirteen for longer than a heartbeat counts.
    fn check_read(&self, relay: usize) {
        let node = self.rig.node(relay);
        if node.why_no_reads().is_some() || node.freshness().is_stale {
            return;
        }
        for (blocks, limit_s) in [(1, 30), (13, 15)] {
            let since = self.reached_at.get(self.rig.height(relay) as usize + blocks);
            let lacked = since.map_or(Duration::ZERO, |since| self.rig.now - *since);
            assert!(
                lacked <= Duration::from_secs(limit_s),
                "seed {}: relay {relay} has lacked {blocks} blocks for {lacked:?}",
                self.seed
            );
        }
    }

    fn check_recovery(&mut self) {
        self.rig.cuts.clear();
        let tip = self.rig.node(0).chain().tip().hash;
        let late = |rig: &Rig| {
            (1..DISSENTER).find(|relay| {
                let node = rig.node(*relay);
                node.chain().tip().hash != tip
                    || node.why_no_reads().is_some()
                    || node.freshness().is_stale
            })
        };
        self.rig.happens(180, |rig| late(rig).is_none());
        let describe = |host| {
            let (node, chain) = (self.rig.node(host), self.rig.node(host).chain());
            let shared = |id| chain.tree()[chain.tree().fork(id, chain.tip_id())].height();
            format!(
                "at {}, right up to {:?}, pruned to {} (prunes: {}), {:?}",
                chain.tip().height,
                chain.tree().find(&tip).map(shared),
                chain.pruned_height(),
                chain.is_pruning(),
                node.why_no_reads()
            )
        };
        let (seed, nodes) = (self.seed, Vec::from_iter((0..DISSENTER).map(describe)));
        assert_eq!(
            late(&self.rig),
            None,
            "seed {seed}: a relay has not reached the tip: {nodes:#?}"
        );
    }
}

fn run(seed: u64) {
    let mut history = History::new(seed);
    (0..30).for_each(|_| history.step());
    history.check_recovery();
}

#[test]
fn a_relay_gets_the_last_blocks_from_a_peer_that_prunes() {
    [732, 920, 960, 1050, 1212, 1341, 1413, 1532, 1559, 1740].into_iter().for_each(run);
}

#[test]
fn a_read_with_no_label_is_recent_and_every_relay_with_a_source_reaches_the_tip() {
    let seeds = std::env::var("CHAIN_SEEDS").map_or(30, |count| count.parse().expect("a number"));
    let fails = |seed: &u64| std::panic::catch_unwind(|| run(*seed)).is_err();
    assert_eq!(Vec::from_iter((0..seeds).filter(fails)), [0; 0]);
}
