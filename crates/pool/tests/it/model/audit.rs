//! What must hold of the whole pool after every step.

use ferro_chain::{ChainView, Tx, Txid};
use ferro_pool::{Change, FeeRate, RemoveCause};
use rand::Rng;

use super::Run;
use super::ledger::{Chunk, Entry, Ledger, Rate, Txids};

impl Run {
    /// Finishes the pool's linearizing, checks it against the model, and learns its tie-breaks.
    pub fn audit(&mut self) {
        self.audit_contents();
        self.pool.improve(u64::MAX);
        assert!(self.pool.is_optimal());
        self.pool.assert_invariants(&self.chain);

        let txids =
            |chunk: &ferro_pool::Chunk| chunk.entries().map(|pooled| pooled.tx.txid()).collect();
        let chunk = |chunk| Chunk { txids: txids(&chunk), rate: rate(chunk.feerate()) };
        let chunks: Vec<Chunk> = self.pool.chunks().map(chunk).collect();
        assert!(chunks.is_sorted_by(|a, b| a.rate >= b.rate), "chunks come best first");
        assert_eq!(sorted(&chunks), sorted(&self.model.ledger.all_chunks()), "optimal chunks");
        self.model.ranking = self.pool_order().iter().map(Tx::txid).collect();
        self.audit_template(&chunks);

        let (floor, exact) = (rate(self.pool.floor()), self.model.floor);
        let rounded_up = Rate { fee: exact.fee * 1_000_001, size: exact.size * 1_000_000 };
        assert!(exact <= floor && floor <= rounded_up, "the floor is {floor:?}, not {exact:?}");
        self.model.floor = floor;
    }

    /// Promises 1 and 5, which hold even while the chunks are not yet optimal.
    pub fn audit_contents(&self) {
        assert_eq!(self.audit_validity(), self.model.ledger, "the pool's contents");
        assert!(
            self.pool.totals().vbytes <= self.model.ceiling_vbytes(),
            "over the cap and the headroom"
        );
    }

    /// The part of that which needs no model, and holds between any two calls. Returns the contents.
    pub fn audit_validity(&self) -> Ledger {
        let entry =
            |pooled: ferro_pool::Entry| Entry { tx: pooled.tx.clone(), fee_sat: pooled.fee_sat };
        let pooled =
            Ledger(self.pool.entries().map(|pooled| (pooled.tx.txid(), entry(pooled))).collect());
        self.assert_valid_block(&self.pool_order());
        self.assert_valid_block(&self.pool.template(self.model.limits.block_vbytes).txs);

        let (totals, total) = (self.pool.totals(), pooled.total());
        assert_eq!((totals.fee_sat.into(), totals.vbytes.into()), (total.fee, total.size));
        assert_eq!(totals.txs, pooled.0.len());
        assert!(totals.displaced_bytes <= self.model.limits.displaced_bytes);
        for cluster in pooled.clusters(&pooled.txids()) {
            assert!(!self.model.is_overfull(&pooled, &cluster), "an overfull cluster");
        }
        pooled
    }

    /// Rule 7.
    fn audit_template(&mut self, chunks: &[Chunk]) {
        let max_vbytes = self.traffic.rng.random_range(0..self.model.limits.max_vbytes * 3 / 2);
        let ledger = &self.model.ledger;
        let mut taken = Txids::new();
        let mut marks = Vec::new();
        for (at, chunk) in chunks.iter().enumerate() {
            let with = &taken | &chunk.txids;
            if chunk.rate < self.model.min_relay() {
                marks.push("chunk under the minimum");
            } else if ledger.rate(&with).size <= max_vbytes.into()
                && ledger.with_ancestors(with.clone()) == with
            {
                if chunks[..at].iter().any(|better| better.txids.is_disjoint(&taken)) {
                    marks.push("template skipped a chunk");
                }
                taken = with;
            }
        }
        let template = self.pool.template(max_vbytes);
        let expected = self.model.ranking.iter().filter(|txid| taken.contains(*txid));
        assert!(template.txs.iter().map(Tx::txid).eq(expected.copied()), "the template");
        assert_eq!(i128::from(template.fee_sat), ledger.rate(&taken).fee);
        marks.into_iter().for_each(|mark| self.reach(mark));
    }

    /// Rule 6: `evicted` must be a worst chunk at a time, until the pool is within its cap.
    pub fn follow_evictions(&mut self, mut evicted: &[Txid]) {
        while self.model.is_over_cap() {
            let goes_next = |chunk: &Chunk| {
                evicted.iter().take(chunk.txids.len()).copied().collect::<Txids>() == chunk.txids
            };
            let worst = self.model.ledger.worst_chunks().into_iter().find(goes_next);
            let worst = worst.expect("a pool over its cap evicts its worst chunk");
            self.model.evict(&worst);
            evicted = &evicted[worst.txids.len()..];
            self.reach(if worst.txids.len() > 1 {
                "evicted a chunk of several"
            } else {
                "evicted"
            });
        }
        assert_eq!(evicted, [], "evicted from a pool within its cap");
    }

    /// Takes the change log, which must lead from what the model holds to what the pool now holds.
    pub fn take_changes(&mut self) -> Vec<Change> {
        let changes = self.pool.drain_changes();
        self.model.evidence.note_arrivals(&changes, self.chain.tip().height, self.unix_s());
        let mut txs: Vec<Tx> = self.model.ledger.txs().cloned().collect();
        for change in &changes {
            match change {
                Change::Added { tx, .. } => txs.push(tx.clone()),
                Change::Removed { tx, .. } => {
                    txs.swap_remove(txs.iter().position(|old| old == tx).expect("it was pooled"));
                }
            }
        }
        assert!(
            txs.len() == self.pool.len()
                && self.pool.entries().all(|pooled| txs.contains(pooled.tx))
        );
        changes
    }

    fn pool_order(&self) -> Vec<Tx> {
        self.pool
            .chunks()
            .flat_map(|chunk| chunk.entries().map(|pooled| pooled.tx.clone()))
            .collect()
    }

    fn assert_valid_block(&self, txs: &[Tx]) {
        for (at, tx) in txs.iter().enumerate() {
            assert!(self.chain.extends(&txs[..at], tx), "{} is not valid here", tx.txid());
        }
    }
}

/// The transactions that left for this cause, in order.
pub fn removed(changes: &[Change], why: RemoveCause) -> Vec<Txid> {
    let txid = |change: &Change| match change {
        Change::Removed { tx, cause, .. } if *cause == why => Some(tx.txid()),
        _ => None,
    };
    changes.iter().filter_map(txid).collect()
}

/// The transactions that came, in order.
pub fn added(changes: &[Change]) -> Vec<Tx> {
    let tx = |change: &Change| match change {
        Change::Added { tx, .. } => Some(tx.clone()),
        Change::Removed { .. } => None,
    };
    changes.iter().filter_map(tx).collect()
}

pub fn rate(feerate: FeeRate) -> Rate {
    Rate { fee: feerate.fee.into(), size: feerate.size.into() }
}

fn sorted(chunks: &[Chunk]) -> Vec<(&Txids, i128, i128)> {
    let mut rows: Vec<_> =
        chunks.iter().map(|chunk| (&chunk.txids, chunk.rate.fee, chunk.rate.size)).collect();
    rows.sort();
    rows
}
