//! A limit on how much of the pool one package may touch.

use super::inputs::Resolved;
use crate::{Pool, Reason, Refusal};

impl Pool {
    /// Refuses what touches too many clusters to be acceptable, before they are copied. Otherwise
    /// one transaction of 2,400 inputs would have 150,000 pooled ones staged.
    pub(super) fn limit_reach(&self, resolved: &Resolved) -> Result<(), Refusal> {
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
