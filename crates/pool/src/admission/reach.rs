//! A limit on how much of the pool one package may touch.

use std::collections::BTreeMap;

use super::inputs::Resolved;
use crate::{Pool, Reason, Refusal};

/// A peer's package that touches more pooled transactions than this, which takes over 30 full clusters,
/// is judged with the pool's witnesses. Trying its own too would stage them all twice.
const PEER_SWAP_REACH_TXS: usize = 2_000;

impl Pool {
    /// Refuses what touches too many clusters to be acceptable, before they are copied. Otherwise
    /// one transaction of 2,400 inputs would have 150,000 pooled ones staged.
    pub(super) fn limit_reach(&self, resolved: &mut Resolved) -> Result<(), Refusal> {
        let parents = resolved.newcomers.iter().flat_map(|new| &new.sources.pooled_parents);
        let most = self.limits.cluster_txs;
        if has_more_distinct(parents.map(|&slot| self.tx_at(slot).txid()), most) {
            let detail = format!("it has over {most} pooled parents");
            return Err(Refusal::new(Reason::TooLargeCluster, detail));
        }
        let most = self.limits.conflict_clusters;
        let clusters = resolved.rivals.iter().map(|&slot| self.graph.chunk_key(slot).arrival());
        if has_more_distinct(clusters, most) {
            let detail = format!("it has conflicts in over {most} clusters");
            let rivals = resolved.rivals.iter().take(most);
            let conflicts = rivals.map(|&slot| self.tx_at(slot).txid()).collect();
            return Err(Refusal { conflicts, ..Refusal::new(Reason::TooManyReplacements, detail) });
        }
        if !resolved.lighter.is_empty() {
            let cluster = |slot| self.graph.cluster(slot);
            let sizes = resolved.touched().map(cluster).map(|it| (it.arrival, it.members.len()));
            if BTreeMap::from_iter(sizes).values().sum::<usize>() > PEER_SWAP_REACH_TXS {
                resolved.lighter.clear();
            }
        }
        Ok(())
    }
}

fn has_more_distinct<T: Ord>(items: impl Iterator<Item = T> + Clone, most: usize) -> bool {
    if items.clone().count() <= most {
        return false;
    }
    let mut items: Vec<T> = items.collect();
    items.sort_unstable();
    items.dedup();
    items.len() > most
}
