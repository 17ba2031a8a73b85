//! Blocks and reorganizations (rule 8, promise 5).

use ferro_chain::{ChainView, FeeTally, Tx};
use ferro_pool::{Reason, RemoveCause};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Run;
use super::audit::removed;
use super::chain::{collide, has_dust, spends};
use super::ledger::{Entry, Ledger, Txids};
use super::traffic::Scene;

/// Reorganizations leave this much of the chain, so that there is always a mature coinbase.
const LOWEST_TIP: u32 = 101;

impl Run {
    pub fn move_tip(&mut self) {
        let rng = &mut self.traffic.rng;
        let depth = *[0, 0, 0, 1, 1, 2, 3, 6].choose(rng).unwrap();
        let depth = depth.min(self.chain.tip().height - LOWEST_TIP);
        // A shorter branch stands for `invalidateblock`.
        let length = rng.random_range(u32::from(depth == 0)..=depth + 2);

        let mut old: Vec<_> = (0..depth).map(|_| self.chain.disconnect()).collect();
        old.reverse();
        let pooled = self.model.ranking.iter().map(|&txid| self.model.ledger.tx(txid));
        let candidates: Vec<Tx> = old.iter().flatten().chain(pooled).cloned().collect();
        let new: Vec<_> = (0..length).map(|_| self.mine(&candidates)).collect();
        let [old_blocks, new_blocks] =
            [&old, &new].map(|blocks| blocks.iter().map(Vec::as_slice).collect::<Vec<_>>());
        self.pool.apply_tip_change(&old_blocks, &new_blocks, &self.chain, 0);
        let changes = self.take_changes();

        let confirmed = self.model.ledger.select(|tx| self.chain.has(tx));
        assert_eq!(Txids::from_iter(removed(&changes, RemoveCause::Confirmed)), confirmed);
        if !removed(&changes, RemoveCause::Conflicted).is_empty() {
            self.reach("a block conflicted");
        }
        let valid = self.still_valid(&candidates);
        let evicted = removed(&changes, RemoveCause::Evicted);
        let trimmed =
            valid.select(|tx| !self.pool.contains(&tx.txid()) && !evicted.contains(&tx.txid()));
        self.follow_trim(valid, &trimmed);
        self.follow_evictions(&evicted);

        self.audit_contents();
        if !self.pool.is_optimal() {
            self.offer_a_package();
        }
        self.audit();
        self.restore(true);
    }

    fn mine(&mut self, candidates: &[Tx]) -> Vec<Tx> {
        let scene = Scene { chain: &self.chain, pool: &self.model.ledger };
        let block = self.traffic.block(scene, candidates);
        self.follow_price(&block);
        let elapsed_s = *[0, 1, 60, 511, 512, 1_024].choose(&mut self.traffic.rng).unwrap();
        self.chain.connect(block.clone(), elapsed_s);
        block
    }

    /// Prices a block that is about to be connected: for the pool as a node does, and for the model.
    fn follow_price(&mut self, block: &[Tx]) {
        let (mut tally, mut entries) = (FeeTally::default(), Vec::<Entry>::new());
        for (at, tx) in block.iter().enumerate().skip(1) {
            let fee_sat = self.chain.validate(tx, block[..at].iter()).expect("the block is valid");
            let parents = (0..).zip(&entries).filter(|(_, parent)| spends(tx, &parent.tx));
            tally.push(fee_sat, tx.vsize(), parents.map(|(number, _)| number));
            entries.push(Entry { tx: tx.clone(), fee_sat });
        }
        self.pool.note_block_price(tally.prices(self.model.limits.block_vbytes).price);
        let before = self.model.floor;
        self.model.follow_block(&entries);
        if self.model.floor > self.model.min_relay() {
            let has_fallen = self.model.floor < before;
            self.reach(if has_fallen {
                "the floor fell to a price"
            } else {
                "a block left the floor"
            });
        }
    }

    /// Those of `candidates`, which have parents first, that pass rule 1 on the new tip.
    fn still_valid(&mut self, candidates: &[Tx]) -> Ledger {
        let mut valid = Ledger::default();
        for tx in candidates {
            let was_pooled = self.model.ledger.0.contains_key(&tx.txid());
            match self.chain.validate(tx, valid.txs()) {
                Ok(_) if has_dust(tx) || tx.vsize() > self.model.limits.tx_vbytes => {}
                Ok(fee_sat) => {
                    assert!(!valid.txs().any(|other| collide(tx, other)));
                    if !was_pooled && fee_sat == 0 {
                        self.reach("returned under the minimum");
                    }
                    valid.insert(Entry { tx: tx.clone(), fee_sat });
                }
                Err(faults) if was_pooled && faults[0] != Reason::MissingInputs => {
                    self.reach(&format!("reorganization undid {}", faults[0].as_str()));
                }
                Err(_) => {}
            }
        }
        valid
    }

    /// An overfull group may be too large to linearize, so "worst first" has no exact meaning. These
    /// are the things that any fair reading of it implies.
    fn follow_trim(&mut self, valid: Ledger, trimmed: &Txids) {
        let mut kept = valid.clone();
        kept.remove(trimmed);
        let put_back = |txid| {
            let mut with = kept.clone();
            with.insert(valid.0[&txid].clone());
            let cluster = with.clusters(&[txid].into()).remove(0);
            (self.model.is_overfull(&with, &cluster), cluster)
        };
        let groups = valid.clusters(trimmed);
        for group in &groups {
            let is_topmost = |txid: &&_| valid.parents(**txid).is_disjoint(trimmed);
            let topmost: Vec<_> = group.intersection(trimmed).filter(is_topmost).collect();
            assert!(
                topmost.iter().any(|&&txid| put_back(txid).0),
                "removed what would have fitted"
            );

            // Nothing childless stays where a returning transaction that pays more had to go. That
            // one counts at no less than the feerate that it shares with its poorer ancestors.
            for &txid in topmost.iter().filter(|txid| !self.model.ledger.0.contains_key(**txid)) {
                let mut family: Vec<_> = valid.with_ancestors([*txid].into()).into_iter().collect();
                family.retain(|member| member != txid);
                family.sort_by_key(|member| valid.rate([member]));
                let shared = |count| valid.rate(family[..count].iter().chain([txid]));
                let least = (0..=family.len()).map(shared).min();
                let is_worse = |other: &_| {
                    valid.children(*other).is_empty() && Some(valid.rate([other])) < least
                };
                assert!(!put_back(*txid).1.iter().any(is_worse), "the worst must go first");
            }
        }
        groups.iter().for_each(|_| self.reach("reorganization overfilled a cluster"));
        self.model.ledger = kept;
    }
}
