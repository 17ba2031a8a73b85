//! How much of the pool pays what. A transaction counts at the feerate of its chunk, by which builders take it.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use ferro_linearize::{FeeRate, Graph, Linearizer, TxSet};

use super::Pooled;

/// Ordinary clusters need far less. Strangers' hard ones get an order that is only nearly the best.
const OPS_PER_TX: u64 = 500;

/// Feerates in sat/vB, the highest first, each with the vbytes that pay from it to the one before.
pub type Histogram = Vec<(f64, u64)>;

pub fn histogram(txs: &[Arc<Pooled>]) -> Histogram {
    let places: HashMap<_, _> = txs.iter().enumerate().map(|(at, tx)| (&tx.txid, at)).collect();
    let parents = |at: usize| txs[at].parents.iter().filter_map(|txid| places.get(txid).copied());
    let mut relatives = vec![Vec::new(); txs.len()];
    for (child, parent) in (0..txs.len()).flat_map(|at| parents(at).map(move |it| (at, it))) {
        relatives[child].push(parent);
        relatives[parent].push(child);
    }
    let mut vbytes_by_band = BTreeMap::<u64, u64>::new();
    let mut count = |chunk: FeeRate| {
        *vbytes_by_band.entry(band_sat_per_kvb(chunk)).or_default() += u64::from(chunk.size);
    };
    let (mut graph, mut linearizer) =
        (Graph::new(), Linearizer::new(RandomState::new().hash_one(())));
    let mut is_taken = vec![false; txs.len()];
    for first in 0..txs.len() {
        let cluster = take_cluster(first, &relatives, &mut is_taken);
        let mut own = cluster.iter().map(|at| txs[*at].feerate());
        graph.clear();
        let is_joined = cluster.len() > 1
            && own.clone().all(|feerate| graph.push(feerate, TxSet::EMPTY).is_ok())
            && cluster.iter().enumerate().all(|(node, at)| {
                let nodes = parents(*at).filter_map(|it| cluster.iter().position(|at| *at == it));
                graph.add_parents(node, nodes.collect()).is_ok()
            });
        if is_joined {
            let order = linearizer.linearize(&graph, None, OPS_PER_TX * cluster.len() as u64);
            order.chunks.iter().for_each(|chunk| count(chunk.feerate));
        } else {
            // With saved transactions that the pool keeps out, a cluster can be too large to order.
            own.by_ref().for_each(&mut count);
        }
    }
    Vec::from_iter(
        vbytes_by_band.into_iter().rev().map(|(band, vbytes)| (band as f64 / 1e3, vbytes)),
    )
}

/// All that spends join to `first`, or nothing if that has been taken before.
fn take_cluster(first: usize, relatives: &[Vec<usize>], is_taken: &mut [bool]) -> Vec<usize> {
    let mut take = |at: &usize| !std::mem::replace(&mut is_taken[*at], true);
    let (mut cluster, mut next) = (Vec::from_iter(Some(first).filter(&mut take)), 0);
    while let Some(&at) = cluster.get(next) {
        cluster.extend(relatives[at].iter().copied().filter(&mut take));
        next += 1;
    }
    cluster
}

/// Rounded down to two digits.
fn band_sat_per_kvb(FeeRate { fee, size }: FeeRate) -> u64 {
    let feerate = fee.unsigned_abs().saturating_mul(1_000) / u64::from(size.max(1));
    feerate - feerate % 10u64.pow(feerate.max(10).ilog10() - 1)
}
