//! Every pool is full of cheap transactions before the traffic begins.
//!
//! The ledger cannot tell what a full pool was right to evict, so it asks for no delivery. This
//! script asks instead: whatever pays more than any floor can come to must reach the builders.

use std::ops::Range;
use std::time::Duration;

use ferro_chain::wallet::TxBuilder;
use ferro_linearize::FeeRate;
use ferro_measure::PROMISED_S;
use ferro_node::Node;

use super::Script;
use crate::stage::{Stage, Submitted, have_arrived, holds};

/// Feerates in sat per 1,000 vbytes. Only the builders have room for their own share.
const RELAYS_SHARE: Range<u64> = 1_100..1_200;
const BUILDERS_SHARE: Range<u64> = 1_010..1_090;
/// A floor is 1 sat/vB over what was last evicted, so this beats it for as long as filler is left.
const OVER_EVERY_FLOOR: FeeRate = FeeRate::new(2_250, 1_000);
/// A relay's pool holds this many fillers, unless they would be too large to relay.
const FILLERS_PER_POOL: u64 = 200;
const MAX_FILLER_VBYTES: u64 = 90_000;
/// About half of what a network card carries.
const FILL_VBYTES_PER_S: f64 = 6e6;
const FULL_PERCENT: u64 = 97;
/// What the routine messages of an idle node can keep its network card busy for.
const USUAL_BACKLOG: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct FullPools {
    has_checked_delivery: bool,
}

impl Script for FullPools {
    fn prepare(&mut self, stage: &mut Stage) {
        let (relay_vbytes, network) = (stage.plan.pool_vbytes(), &stage.network);
        let builder_vbytes = stage.plan.builder_pool_vbytes();
        let (builders, everyone) = (0..network.builders, 0..network.nodes);
        fill(stage, relay_vbytes * 103 / 100, RELAYS_SHARE);
        fill(stage, builder_vbytes - relay_vbytes, BUILDERS_SHARE);
        stage.wait_until(PATIENCE, |stage| {
            emptiest(stage, everyone.clone()) >= FULL_PERCENT && has_drained(stage)
        });
        let percent = emptiest(stage, everyone);
        stage.figures.insert("emptiest_pool_percent", percent as f64);
        if percent < FULL_PERCENT {
            let builder = emptiest(stage, builders);
            let node = describe_emptiest(stage).unwrap_or_default();
            let fault =
                format!("a pool was only {percent}% full, and a builder's {builder}%: {node}");
            stage.violations.push(fault);
        }
        stage.are_pools_full = true;
        stage.submissions.get_or_insert_default();
    }

    fn step(&mut self, stage: &mut Stage) {
        let is_due = stage.elapsed() >= stage.duration() + Duration::from_secs_f64(PROMISED_S);
        if is_due && !std::mem::replace(&mut self.has_checked_delivery, true) {
            check_delivery(stage);
        }
    }

    fn is_done(&self, _stage: &Stage) -> bool {
        self.has_checked_delivery
    }
}

/// Hands fillers to the builders in turn. Later ones pay more, so that a full pool evicts.
fn fill(stage: &mut Stage, vbytes: u64, feerates: Range<u64>) {
    let each_vbytes = (stage.plan.pool_vbytes() / FILLERS_PER_POOL).clamp(200, MAX_FILLER_VBYTES);
    let count = vbytes / each_vbytes;
    for nth in 0..count {
        let feerate = feerates.start + (feerates.end - feerates.start) * nth / count;
        let filler = TxBuilder::new([stage.coin()]).pad(each_vbytes as usize - 110);
        let fee_sat = (feerate * u64::from(filler.vsize())).div_ceil(1000);
        stage.submit(nth as usize % stage.network.builders, &[filler.fee_sat(fee_sat).build()]);
        stage.wait(Duration::from_secs_f64(each_vbytes as f64 / FILL_VBYTES_PER_S));
    }
}

/// Whether the filler is off the wires, so that the first rescues do not queue behind it.
fn has_drained(Stage { network, .. }: &Stage) -> bool {
    let soon = network.world.now() + USUAL_BACKLOG;
    (0..network.nodes).all(|index| network.world.host(index).card_idle_at() <= soon)
}

/// How full the emptiest of these pools is, in percent.
fn emptiest(stage: &Stage, nodes: Range<usize>) -> u64 {
    let pools = nodes.filter_map(|index| stage.network.world.host(index).node()).map(Node::pool);
    pools.map(|pool| 100 * pool.totals().vbytes / pool.limits().max_vbytes).min().unwrap_or(0)
}

/// Whether the node with the emptiest pool is ready, and what its peers are.
fn describe_emptiest(stage: &Stage) -> Option<String> {
    let network = &stage.network;
    let index = (0..network.nodes).min_by_key(|index| emptiest(stage, *index..index + 1))?;
    let host = network.world.host(index);
    let attackers = Vec::from_iter(host.dialled().filter_map(|peer| network.kind_of(peer)));
    let (node, dialled) = (host.node()?, host.dialled().count());
    let (links, state) = (node.peers().iter().count(), if node.is_ready() { "" } else { "not " });
    Some(format!(
        "node {index} is {state}ready with {links} links, and its {dialled} outbound peers include {attackers:?}"
    ))
}

/// What its own node acknowledged, still pools, and ranks over every floor must be at the builders.
fn check_delivery(stage: &mut Stage) {
    let network = &stage.network;
    let is_owed = |Submitted { host, txs, is_acknowledged, .. }: &&Submitted| {
        let pool = network.world.host(*host).node().map(Node::pool);
        let feerate = |txid| pool.and_then(|pool| pool.chunk_feerate(pool.key_of(&txid)?));
        let pays =
            |txid| feerate(txid).is_some_and(|feerate| feerate.cmp_rate(OVER_EVERY_FLOOR).is_ge());
        *is_acknowledged && txs.iter().all(|tx| pays(tx.txid()))
    };
    let owed: Vec<_> =
        stage.submissions.iter().flat_map(|all| all.values()).filter(is_owed).collect();
    let is_missing = |submitted: &&&Submitted| {
        !have_arrived(network, |node| submitted.txs.iter().all(|tx| holds(node, &tx.txid())))
    };
    let missing = owed.iter().filter(is_missing);
    let faults: Vec<String> = missing
        .map(|submitted| {
            format!("Undelivered: {} from node {}", submitted.txs[0].txid(), submitted.host)
        })
        .collect();
    stage.figures.insert("deliveries_checked", owed.len() as f64);
    stage.violations.extend(faults);
}
