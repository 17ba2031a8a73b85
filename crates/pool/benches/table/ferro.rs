//! Our pool as a contender.

use std::collections::HashSet;
use std::sync::Arc;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{
    AcceptAllVerifier, ChainView, GENESIS_TXID, MemoryView, OutPoint, Script, Tx, Txid,
};
use ferro_pool::{Limits, MemberOutcome, Options, Pool, Template};

use crate::contest::Contender;
use crate::traffic::{Payment, Source};

/// Half the payments have 141 vbytes, and half 209.
const MEAN_VBYTES: u64 = 175;

pub struct Ferro {
    pub pool: Pool,
    pub chain: MemoryView,
    /// The txid and output values of each payment. It is filled at the start, so that the pool is
    /// not charged for its memory.
    made: Vec<(Txid, [u64; 2])>,
    made_count: usize,
}

impl Contender for Ferro {
    /// With the fee that it was built to pay.
    type Tx = (Tx, u64);
    type Block = Template;

    fn new(capacity: Option<&[Payment]>, block_txs: usize, payments: usize) -> Self {
        let vbytes = |payment: &Payment| {
            let inputs = payment.inputs().map(|_| Utxo::genesis(0));
            u64::from(TxBuilder::new(inputs).outputs(2).vsize())
        };
        let limits = Limits {
            max_vbytes: capacity.map_or(u64::MAX, |payments| payments.iter().map(vbytes).sum()),
            block_vbytes: block_txs as u64 * MEAN_VBYTES,
            ..Limits::default()
        };
        Self {
            pool: Pool::new(limits, Arc::new(AcceptAllVerifier), 0),
            chain: MemoryView::new(),
            made: vec![(*GENESIS_TXID, [0; 2]); payments],
            made_count: 0,
        }
    }

    fn build(&mut self, payment: &Payment) -> (Tx, u64) {
        let utxo = |source| match source {
            Source::Confirmed(number) => Utxo::genesis(number),
            Source::Earlier { payment, vout } => {
                let (txid, values_sat) = self.made[payment];
                let value_sat = values_sat[vout as usize];
                Utxo { outpoint: OutPoint { txid, vout }, value_sat, script: Script::faucet() }
            }
        };
        let builder = TxBuilder::new(payment.inputs().map(utxo)).outputs(2);
        let fee_sat = (payment.feerate * f64::from(builder.vsize())).ceil() as u64;
        let tx = builder.fee_sat(fee_sat).build();
        self.made[self.made_count] = (tx.txid(), [0, 1].map(|vout| Utxo::of(&tx, vout).value_sat));
        self.made_count += 1;
        (tx, fee_sat)
    }

    fn admit(&mut self, (tx, fee_sat): (Tx, u64)) {
        let accepted = self.pool.submit(&[tx], &self.chain, Options::default()).expect("it pays");
        let member = accepted.members[0];
        assert_eq!((member.standing, member.fee_sat), (MemberOutcome::Added, fee_sat));
        self.settle();
    }

    fn template(&mut self) -> Template {
        self.pool.template(self.pool.limits().block_vbytes)
    }

    fn mine(&mut self, block: &Template) -> usize {
        self.check_template(block);
        self.chain.connect(&block.txs);
        block.txs.len()
    }

    fn remove(&mut self, block: &Template) {
        self.pool.apply_tip_change(&[], &[&block.txs], &self.chain, 0);
        self.settle();
    }

    fn pooled(&self) -> usize {
        self.pool.len()
    }

    fn finish(self) {
        self.pool.assert_invariants(&self.chain);
    }
}

impl Ferro {
    /// What a node does after each change.
    pub fn settle(&mut self) {
        self.pool.restore(&self.chain, 0);
        self.pool.drain_changes();
    }

    /// Checks that it fits, spends only what is there and only once, and leaves out no better chunk.
    pub fn check_template(&self, template: &Template) {
        let (mut txids, mut spent) = (HashSet::new(), HashSet::new());
        for tx in &template.txs {
            for outpoint in tx.outpoints() {
                assert!(txids.contains(&outpoint.txid) || self.chain.coin(&outpoint).is_some());
                assert!(spent.insert(outpoint));
            }
            txids.insert(tx.txid());
        }
        let vbytes: u64 = template.txs.iter().map(|tx| u64::from(tx.vsize())).sum();
        assert!(vbytes == template.vbytes && vbytes <= self.pool.limits().block_vbytes);
        let threshold = self.pool.next_block_feerate();
        let better = self.pool.chunks().take_while(|c| c.feerate().cmp_rate(threshold).is_gt());
        assert!(better.flat_map(|chunk| chunk.entries()).all(|e| txids.contains(&e.tx.txid())));
    }
}
