//! Stages a package and finds its conflicts (rules 3 and 4). Nothing here depends on its fees, which
//! is what lets a quote be exact.

use ferro_chain::{Tx, Txid};
use ferro_linearize::FeeRate;
use smallvec::SmallVec;

use super::inputs::{Resolved, Twin};
use super::truc;
use crate::eviction::Outlook;
use crate::graph::Stage;
use crate::{Pool, Reason, Refusal};

/// One way of letting a package in, with everything but the fees in order.
pub struct Proposal {
    pub stage: Stage,
    /// The node of the first newcomer. The others follow, and end the stage.
    pub first_new: usize,
    /// How many of the lighter witnesses take their twins' places.
    pub swaps: usize,
    /// The serialized bytes of what would be relayed.
    pub bytes: u64,
    pub conflicts: usize,
    pub conflict_fee_sat: u64,
    /// What it must pay in all if it spends the coins of something that was dropped as junk.
    pub price_of_return_sat: u64,
    /// The size of the pool afterwards, before any eviction.
    pub pool_vbytes: u64,
    /// By how much that is more than before.
    pub growth_vbytes: i64,
}

impl Proposal {
    /// Completes what [`stage_package`] began.
    pub fn new(
        pool: &Pool,
        outlook: Outlook,
        resolved: &Resolved,
        swaps: usize,
        mut stage: Stage,
    ) -> Result<Self, Refusal> {
        let swapped = &resolved.lighter[..swaps];
        let first_new = stage.nodes().len() - resolved.newcomers.len();
        if let Err(refusal) = find_conflicts(pool, resolved, &mut stage, first_new) {
            return Err(Refusal { conflicts: conflict_txids(pool, &stage), ..refusal });
        }
        stage.split();

        let relayed = || {
            let newcomers = resolved.newcomers.iter().map(|new| new.tx);
            newcomers.chain(swapped.iter().map(|twin| twin.tx))
        };
        let leaving = stage.removed().chain(swapped.iter().map(|twin| twin.slot));
        let freed_vbytes: u64 = leaving.map(|slot| u64::from(pool.graph.feerate(slot).size)).sum();
        let added_vbytes: u64 = relayed().map(|tx| u64::from(tx.vsize())).sum();
        let conflicts = stage.removed().count();
        Ok(Self {
            first_new,
            swaps,
            bytes: relayed().map(Tx::size).map(u64::from).sum(),
            conflicts,
            conflict_fee_sat: (stage.removed().map(|slot| pool.fee_at(slot)))
                .filter(|_| pool.limits.defences.total_fee)
                .sum(),
            price_of_return_sat: if outlook.is_capped {
                pool.price_of_return_sat(resolved.newcomers.iter().map(|new| new.tx))
            } else {
                0
            },
            pool_vbytes: (outlook.vbytes + added_vbytes).saturating_sub(freed_vbytes),
            growth_vbytes: added_vbytes.cast_signed() - freed_vbytes.cast_signed(),
            stage,
        })
    }

    pub fn is_replacement(&self) -> bool {
        self.conflicts > 0 || self.swaps > 0
    }
}

/// Stages the package with that many swaps, and removes its direct conflicts.
pub fn stage_package(pool: &Pool, outlook: Outlook, resolved: &Resolved, swaps: usize) -> Stage {
    let graph = &pool.graph;
    let mut stage = Stage::with_horizon(outlook.horizon);
    for &rival in &resolved.rivals {
        let node = stage.load(graph, rival);
        stage.remove(node);
    }
    let swap = |twin: &Twin| {
        let node = stage.load(graph, twin.slot);
        stage.set_feerate(node, FeeRate::new(graph.feerate(twin.slot).fee, twin.tx.vsize()));
        node
    };
    let swapped_nodes: Vec<_> = resolved.lighter[..swaps].iter().map(swap).collect();
    for &parent in resolved.newcomers.iter().flat_map(|new| &new.sources.pooled_parents) {
        stage.load(graph, parent);
    }

    let first_new = stage.nodes().len();
    for new in &resolved.newcomers {
        let pooled = new.sources.pooled_parents.iter().map(|&slot| stage.load(graph, slot));
        let fellows = new.sources.new_parents.iter().map(|index| first_new + index);
        let parents: SmallVec<[usize; 4]> = pooled.chain(fellows).collect();
        stage.add(new.feerate(), parents);
    }
    stage.protect((first_new..stage.nodes().len()).chain(swapped_nodes));
    stage.remove_descendants();
    stage
}

/// Removes the conflicts that share no input with the package, and checks the shape that is left.
fn find_conflicts(
    pool: &Pool,
    resolved: &Resolved,
    stage: &mut Stage,
    first_new: usize,
) -> Result<(), Refusal> {
    truc::check(pool, resolved, stage, first_new)?;

    let limits = &pool.limits;
    let too_large = |what: &str| {
        let (txs, vbytes) = (limits.cluster_txs, limits.cluster_vbytes);
        let detail = format!("{what} would be over {txs} transactions or {vbytes} vbytes");
        Refusal::new(Reason::TooLargeCluster, detail)
    };
    let overflow = (stage.overflow(pool.limits.cluster_limit()))
        .map_err(|_| too_large("the package and its ancestors"))?;
    if stage.nodes().iter().any(|node| node.is_protected && node.is_removed) {
        let detail = "the package depends on a transaction that it would replace";
        return Err(Refusal::new(Reason::SpendsConflict, detail));
    }
    if !overflow.is_empty() && !limits.defences.cluster_eviction {
        return Err(too_large("its cluster"));
    }
    overflow.into_iter().for_each(|node| stage.remove(node));

    let clusters = stage.clusters_with_removals().count();
    if clusters > limits.conflict_clusters {
        let most = limits.conflict_clusters;
        let detail = format!("it has conflicts in {clusters} clusters, over {most}");
        return Err(Refusal::new(Reason::TooManyReplacements, detail));
    }
    Ok(())
}

/// Lists no more than an acceptable package could have, so that a refusal stays small.
pub fn conflict_txids(pool: &Pool, stage: &Stage) -> Vec<Txid> {
    let most = pool.limits.conflict_clusters.saturating_mul(pool.limits.cluster_txs);
    stage.removed().take(most).map(|slot| pool.tx_at(slot).txid()).collect()
}
