//! Whether a rung would have made the next block, found by trying it in a pool of the model's own.

use std::sync::Arc;

use ferro_chain::{AcceptAllVerifier, Tx};
use ferro_linearize::FeeRate;
use ferro_pool::{Limits, Pool};

use crate::model::history::History;
use crate::model::record::{Record, Rung};
use crate::model::supersession::conflict;

impl History {
    /// Whether the rung was acceptable, and would have been in the template, at every moment since
    /// the last check. If so, the ladder had no reason to pass it.
    pub(super) fn always_sufficed(&self, record: &Record, index: usize) -> bool {
        let (pools, rung) = (&self.span.pools, &record.rungs[index]);
        let is_higher =
            |tx: &Tx| record.rungs[index + 1..].iter().any(|it| it.child().txid() == tx.txid());
        let suffices = |at: usize| {
            let (txs, floor) = &pools[at];
            let mut txs: Vec<Tx> = txs.iter().filter(|tx| !is_higher(tx)).cloned().collect();
            if !self.would_make_block(&txs, *floor, rung) {
                return false;
            }
            // One input can admit several packages. The ladder may have seen the others in the
            // pool, and also whatever its own new rung then displaced.
            for tx in pools[at.saturating_sub(1)].0.iter().filter(|tx| !is_higher(tx)) {
                if txs.iter().all(|it| it.txid() != tx.txid() && !conflict(it, tx)) {
                    txs.push(tx.clone());
                }
            }
            self.would_make_block(&txs, *floor, rung)
        };
        record.can_offer(rung) && (0..pools.len()).all(suffices)
    }

    fn would_make_block(&self, pooled: &[Tx], floor: FeeRate, rung: &Rung) -> bool {
        let (mut pool, chain) = (self.pool_of(pooled), self.node().chain());
        let Ok(accepted) = pool.submit(&rung.package(), chain, Default::default()) else {
            return false;
        };
        let mut feerates = accepted.members.iter().flat_map(|member| member.chunk_feerate);
        let template = pool.template(chain.params().template_vbytes());
        feerates.all(|feerate| feerate.cmp_rate(floor).is_ge())
            && template.txs.iter().any(|tx| tx.txid() == rung.child().txid())
    }

    /// A pool like the node's that holds what is still valid of `txs`. They enter as if from an
    /// undone block, which no rule about fees or versions applies to.
    pub(super) fn pool_of(&self, txs: &[Tx]) -> Pool {
        let limits = Limits { tip_change_ops: u64::MAX, ..self.node().pool().limits().clone() };
        let mut pool = Pool::new(limits, Arc::new(AcceptAllVerifier), 1);
        let mut txs: Vec<Tx> =
            txs.iter().filter(|tx| !self.ledger.is_confirmed(tx)).cloned().collect();
        self.catalog.sort_parents_first(&mut txs);
        pool.apply_tip_change(&[&txs], &[], self.node().chain(), 0);
        pool
    }
}
