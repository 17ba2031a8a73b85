//! The ten seconds, once the faults are over.
//!
//! The workload cannot say beforehand what will beat every floor and conflict after a partition. So
//! this looks: a package is *owed* while its own node holds it, the builders do not, and nothing at
//! any node is in its way. Its time is the longest that this lasts. It only reads the nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_linearize::FeeRate;
use ferro_node::{CallId, Node};

use super::Script;
use crate::network::Network;
use crate::stage::{Role, Stage, Submitted, have_arrived, holds};

const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Healing {
    next_look: Duration,
    waits: BTreeMap<CallId, Wait>,
    /// The rescues that have been owed since the faults ended. These are looked for at every step.
    rescues: Vec<CallId>,
}

#[derive(Default)]
struct Wait {
    owed_since: Option<Duration>,
    longest: Duration,
    /// It went by courier, and was in its node's pool and owed when the faults ended.
    was_stranded: bool,
}

impl Script for Healing {
    fn step(&mut self, stage: &mut Stage) {
        let now = stage.elapsed();
        self.time_rescues(stage);
        if stage.calm_from.is_none_or(|from| now < from.max(self.next_look)) {
            return;
        }
        let is_first_look = std::mem::replace(&mut self.next_look, now + LOOK_EVERY).is_zero();
        let submissions = stage.submissions.iter().flatten();
        for (id, submitted) in submissions.filter(|(_, submitted)| submitted.is_acknowledged) {
            let has_it = |node: &Node| submitted.txs.iter().all(|tx| holds(node, &tx.txid()));
            let has_arrived = have_arrived(&stage.network, has_it);
            let is_owed = !has_arrived && is_owed(&stage.network, submitted);
            self.rescues.extend((is_first_look && is_owed && submitted.is_rescue).then_some(*id));
            if has_arrived || is_owed || self.waits.contains_key(id) {
                let wait = self.waits.entry(*id).or_default();
                wait.was_stranded |=
                    is_first_look && is_owed && is_stranded(&stage.network, submitted);
                wait.longest = wait.longest.max(now - wait.owed_since.unwrap_or(now));
                wait.owed_since = is_owed.then(|| wait.owed_since.unwrap_or(now));
            }
        }
    }

    fn finish(&mut self, stage: &mut Stage) {
        for wait in self.waits.values() {
            let took_s = wait.longest.as_secs_f64();
            stage.record_time("healed", Role::Rescue, took_s);
            if wait.was_stranded {
                stage.record_time(
                    "healed, of those pooled and sent by courier",
                    Role::Reported,
                    took_s,
                );
            }
        }
    }
}

impl Healing {
    fn time_rescues(&mut self, stage: &mut Stage) {
        let (Some(from), Some(submissions)) = (stage.calm_from, &stage.submissions) else { return };
        let is_over = |id: &mut CallId| {
            let has_it = |node: &Node| submissions[id].txs.iter().all(|tx| holds(node, &tx.txid()));
            have_arrived(&stage.network, has_it) || self.waits[id].owed_since.is_none()
        };
        let took_s = stage.elapsed().saturating_sub(from).as_secs_f64();
        for _ in 0..self.rescues.extract_if(.., is_over).count() {
            stage.record_time("healed, rescues that were waiting", Role::Reported, took_s);
        }
    }
}

fn is_stranded(network: &Network, Submitted { host, txs, by_courier, .. }: &Submitted) -> bool {
    let is_pooled = |own: &Node| txs.iter().any(|tx| own.pool().contains(&tx.txid()));
    *by_courier && network.world.host(*host).node().is_some_and(is_pooled)
}

fn is_owed(network: &Network, Submitted { host, txs, .. }: &Submitted) -> bool {
    let node = |index| network.world.host(index).node();
    node(*host).is_some_and(|own| txs.iter().all(|tx| holds(own, &tx.txid())))
        && (0..network.nodes).filter_map(node).all(|node| is_clear(node, txs))
}

/// Whether a node has the package, or has no conflict with it and is sure to have room.
fn is_clear(node: &Node, txs: &[Tx]) -> bool {
    let pool = node.pool();
    let Ok(fees_sat) = pool.fees_sat(txs, node.chain()) else { return false };
    let lacking = || txs.iter().zip(&fees_sat).filter(|(tx, _)| !holds(node, &tx.txid()));
    let feerates = || lacking().map(|(tx, fee)| FeeRate::new(fee.cast_signed(), tx.vsize()));
    let Some(last) = feerates().next_back() else { return true };
    let whole: FeeRate = feerates().sum();
    let has_room = pool.totals().vbytes + u64::from(whole.size) <= pool.limits().max_vbytes;
    let pays = |feerate: &FeeRate| {
        feerate.cmp_rate(pool.floor()).is_ge()
            && (has_room || feerate.cmp_rate(pool.next_block_feerate()).is_gt())
    };
    [whole, last].iter().all(pays)
        && lacking().flat_map(|(tx, _)| tx.outpoints()).all(|spent| pool.spender(&spent).is_none())
}
