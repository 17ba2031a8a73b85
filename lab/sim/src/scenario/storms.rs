//! Lets the intruders loose when the traffic begins, and measures what they achieve.

use std::time::Duration;

use ferro_attack::Kind;
use ferro_chain::{ChainView, GENESIS_TXID, Tx};
use ferro_node::Node;
use ferro_workload::FIRST_ATTACKER_COIN;

use super::Script;
use crate::engine::Probe;
use crate::stage::{Role, Stage, have_arrived, holds};

const BEST_VERSION: &str = "best version";
/// The time for a loop's last version to get from the attacker to its first node.
const LAST_HOP: Duration = Duration::from_millis(300);
/// How often the nodes' orphans are weighed.
const WEIGH_EVERY: Duration = Duration::from_secs(1);
/// The first attacker's coins: those of the paying bump loop, if there is one.
const LOOP_COINS: std::ops::Range<u32> = FIRST_ATTACKER_COIN..FIRST_ATTACKER_COIN + (1 << 20);

#[derive(Default)]
pub(super) struct Storms {
    has_begun: bool,
    has_ended: bool,
    next_weighing: Duration,
    most_orphan_bytes: u64,
    /// The last word of the bump loop, while it is on its way to the builders.
    best_version: Option<Tx>,
}

impl Script for Storms {
    fn step(&mut self, stage: &mut Stage) {
        let is_bumping = stage.network.attackers.first() == Some(&Kind::Bumps);
        if !std::mem::replace(&mut self.has_begun, true) {
            stage.network.loose_intruders(stage.duration());
            stage.network.world.mark_bumps(is_in_loop);
        }
        if stage.elapsed() >= self.next_weighing && !self.has_ended {
            self.next_weighing += WEIGH_EVERY;
            let orphan_bytes = stage
                .network
                .world
                .survey(|_, host| Some(host.node()?.intake().orphan_bytes() as u64));
            self.most_orphan_bytes =
                orphan_bytes.into_iter().flatten().fold(self.most_orphan_bytes, u64::max);
        }
        if stage.elapsed() >= stage.duration() + LAST_HOP && !self.has_ended {
            self.has_ended = true;
            stage.figures.insert("most_orphan_kib", self.most_orphan_bytes as f64 / 1024.0);
            if is_bumping {
                self.best_version = measure_loop(stage);
            }
        }
        if self.best_version.take_if(|best| is_settled(stage, best)).is_some() {
            let took = stage.elapsed() - stage.duration();
            stage.record_time(BEST_VERSION, Role::Promised, took.as_secs_f64());
        }
    }

    fn is_done(&self, stage: &Stage) -> bool {
        self.best_version.is_none() || stage.elapsed() >= stage.limit()
    }

    fn finish(&mut self, stage: &mut Stage) {
        if self.best_version.is_some() {
            stage.record_time(BEST_VERSION, Role::Promised, f64::INFINITY);
        }
    }
}

/// Counts the versions that got around, and returns the best of them.
fn measure_loop(stage: &mut Stage) -> Option<Tx> {
    let hosts = stage.network.world.survey(|_, host| {
        let versions = host.node()?.pool().entries().filter(|entry| is_in_loop(entry.tx));
        let newest = versions.max_by_key(|entry| (entry.tx.outpoints().next(), entry.fee_sat));
        let best =
            newest.map(|entry| ((entry.tx.outpoints().next(), entry.fee_sat), entry.tx.clone()));
        Some((host.usage().probed[Probe::Bump as usize], best))
    });
    let (mut downloads, versions): (Vec<u64>, Vec<_>) = hosts.into_iter().flatten().unzip();
    downloads.sort_unstable();
    // All of a node's links together, so no one link can have carried more.
    let typical = downloads[downloads.len() / 2] as f64 / stage.duration().as_secs_f64();
    stage.figures.insert("loop_versions_per_s_at_median_node", typical);
    versions.into_iter().flatten().max_by_key(|(rank, _)| *rank).map(|(_, best)| best)
}

/// Whether the best version is at the builders, or a block has confirmed another. Unlike a rescue
/// it has no rival but its own sender's earlier versions, so either ends the wait.
fn is_settled(stage: &mut Stage, best: &Tx) -> bool {
    let is_spent = |node: &Node| best.outpoints().any(|coin| node.chain().coin(&coin).is_none());
    let has_arrived = have_arrived(&stage.network, |node| holds(node, &best.txid()));
    if !has_arrived
        && have_arrived(&stage.network, |node| holds(node, &best.txid()) || is_spent(node))
    {
        stage.figures.insert("best_version_overtaken_by_a_block", 1.0);
        return true;
    }
    has_arrived
}

fn is_in_loop(tx: &Tx) -> bool {
    tx.outpoints().any(|spent| spent.txid == *GENESIS_TXID && LOOP_COINS.contains(&spent.vout))
}
