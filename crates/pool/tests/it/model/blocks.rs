//! Blocks and reorganizations (rule 8, promise 5).

use std::sync::Arc;

use ferro_chain::{ChainView, Checked, CheckedTxs, FeeTally, Tx};
use ferro_linearize::FeeRate;
use ferro_pool::{BlockTxs, Change, Listing, Options, Reason, RemoveCause};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::audit::removed;
use super::chain::{Chain, collide, has_dust, spends};
use super::ledger::{Entry, Ledger, Txids};
use super::rules::block_chunks;
use super::traffic::Scene;
use super::{Role, Run};

/// Reorganizations leave this much of the chain, so that there is always a mature coinbase.
const LOWEST_TIP: u32 = 101;

impl Run {
    /// Moves the chain and the pool, and leaves the pool untidy. Returns the depth, and what was undone
    /// or pooled.
    fn switch_tip(&mut self) -> (u32, Vec<Tx>) {
        let rng = &mut self.traffic.rng;
        let depth = *[0, 0, 0, 1, 1, 2, 3, 6].choose(rng).unwrap();
        // Most of a relay's blocks come from builders who hold nothing of its pool.
        let is_passed_over = self.role != Role::Builder && rng.random_bool(0.7);
        let depth =
            if is_passed_over { 0 } else { depth.min(self.chain.tip().height - LOWEST_TIP) };
        // A shorter branch stands for `invalidateblock`.
        let length = rng.random_range(u32::from(depth == 0)..=depth + 2);

        let old_chain = self.chain.clone();
        let mut old: Vec<_> = (0..depth).map(|_| self.chain.disconnect()).collect();
        old.reverse();
        // A block may hold what reaches this pool only while it prepares, or a rival of that.
        let scene = Scene { chain: &old_chain, pool: &self.model.ledger };
        let upcoming: Vec<_> = (0..3).map(|_| self.traffic.package(scene)).collect();
        let mut candidates = self.candidates(&old);
        candidates.extend(upcoming.iter().flatten().cloned());
        candidates.retain(|_| !is_passed_over);
        let (bases, new): (Vec<_>, Vec<_>) =
            (0..length).map(|_| (self.chain.clone(), self.mine(&candidates))).unzip();

        let next = std::mem::replace(&mut self.chain, old_chain);
        self.prepare(&old, &new, &next, upcoming);
        let candidates = self.candidates(&old);
        for (base, block) in bases.into_iter().zip(&new) {
            self.chain = base;
            self.follow_price(block);
        }
        self.chain = next;
        self.pool.commit_tip_change();
        (depth, candidates)
    }

    /// Submits while the pool tidies up. The pool may be over its cap then, so the model cannot judge,
    /// and this ends a history. The promises must hold throughout, and the log must stay in order.
    pub fn interrupt_tidying(&mut self) {
        let (_, candidates) = self.switch_tip();
        let mut logged = self.model.ledger.txids();
        while self.pool.wants_tidying() {
            let pooled = self.audit_validity();
            let package = match candidates.choose(&mut self.traffic.rng).cloned() {
                Some(tx) if self.traffic.chance(0.3) => vec![tx],
                _ => self.traffic.package(Scene { chain: &self.chain, pool: &pooled }),
            };
            let options = Options::default();
            let dry_run = self.pool.test(&package, &self.chain, options);
            assert_eq!(self.pool.submit(&package, &self.chain, options), dry_run);
            if dry_run.is_ok_and(|accepted| accepted.has_added()) {
                self.reach("admitted while tidying");
            }
            self.pool.assert_invariants(&self.chain);
            self.pool.tidy(1);
        }
        for change in self.pool.drain_changes() {
            match change {
                Change::Added { tx, .. } => assert!(logged.insert(tx.txid()), "it came twice"),
                Change::Removed { tx, .. } => assert!(logged.remove(&tx.txid()), "it never came"),
            }
        }
        assert_eq!(self.audit_validity().txids(), logged);
        assert!(self.pool.totals().vbytes <= self.model.ceiling_vbytes());
        self.pool.assert_invariants(&self.chain);
    }

    pub fn move_tip(&mut self) {
        let (depth, candidates) = self.switch_tip();
        let at_switch = self.audit_validity();
        while self.pool.wants_tidying() {
            self.pool.tidy(self.traffic.rng.random_range(1..20));
            self.audit_validity();
        }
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
        assert_eq!(at_switch, self.model.ledger, "the pool just after its switch");
        let highest_floor = self.model.first_left_out().filter(|_| depth > 0);
        let highest_floor = highest_floor.map(|rate| rate.max(self.model.floor));
        self.follow_evictions(&evicted);
        if let Some(highest) = highest_floor.filter(|highest| *highest < self.model.floor) {
            self.model.floor = highest;
            self.reach("the floor stopped at the next block");
        }

        self.audit_contents();
        if !self.pool.is_optimal() {
            self.offer_a_package();
        }
        self.audit();
        self.restore(true);
        if self.role != Role::Builder {
            self.drop_passed_over();
            self.restore(false);
        }
    }

    /// What is undone and what is pooled, parents first.
    fn candidates(&self, old: &[Vec<Tx>]) -> Vec<Tx> {
        let pooled = self.model.ranking.iter().map(|&txid| self.model.ledger.tx(txid));
        old.iter().flatten().chain(pooled).cloned().collect()
    }

    /// Gets the pool ready for `next` in small slices. Between them it must be the pool of the old
    /// tip in every respect, whatever is submitted.
    fn prepare(
        &mut self,
        old: &[Vec<Tx>],
        new: &[Vec<Tx>],
        next: &Chain,
        mut upcoming: Vec<Vec<Tx>>,
    ) {
        let shared = |blocks: &[Vec<Tx>]| -> Vec<BlockTxs> {
            blocks.iter().map(|txs| Arc::new(txs.clone()) as BlockTxs).collect()
        };
        let undone = old.iter().map(|txs| Arc::new(txs.clone()) as _).collect();
        let returning =
            (!old.is_empty()).then(|| self.pool.reorganization(undone, shared(new)).run(next));
        self.pool.begin_tip_change(shared(new), returning, self.unix_s());
        let checked = self.check_listing(new.first().map_or(&[], Vec::as_slice));
        self.pool.expect_slots(checked);
        let steps = *[1, 10, 40, usize::MAX].choose(&mut self.traffic.rng).unwrap();
        let mut submissions = 0..8;
        loop {
            let is_ready = self.pool.prepare_tip_change(next, steps);
            let is_interrupted = self.traffic.chance(if is_ready { 0.4 } else { 0.15 });
            if is_interrupted && submissions.next().is_some() {
                self.audit();
                let changes = self.pool.totals().stats.changes;
                match upcoming.pop().filter(|_| self.traffic.chance(0.6)) {
                    Some(package) => self.offer(package),
                    None => self.offer_a_package(),
                }
                if self.pool.totals().stats.changes > changes {
                    self.reach("changed while the tip was being prepared");
                }
            } else if is_ready {
                return;
            }
        }
    }

    /// Holds the pool's word on each of its transactions against the model's chain, and returns what a node
    /// would know of `block`. Slots go stale while a block is fetched, so a third of them are another's.
    fn check_listing(&mut self, block: &[Tx]) -> CheckedTxs {
        let mut listing = Listing::default();
        let listed =
            std::iter::repeat_with(|| self.pool.advance_listing(&mut listing, FeeRate::new(0, 1)))
                .flatten()
                .next()
                .unwrap();
        let ledger = &self.model.ledger;
        assert_eq!(Txids::from_iter(listed.iter().map(|(tx, _)| tx.txid())), ledger.txids());
        for (tx, checked) in &listed {
            let Checked::Pooled { fee_sat, is_alone, .. } = *checked else { panic!("{checked:?}") };
            assert_eq!(self.chain.validate(tx, ledger.txs().filter(|_| !is_alone)), Ok(fee_sat));
        }
        let word_on = |(position, tx): (usize, &Tx)| match (position + self.step) % 3 {
            0 => listed.get(position),
            _ => listed.iter().find(|(pooled, _)| pooled == tx),
        };
        let words = block.iter().enumerate().map(word_on);
        let txs = words.map(|word| word.map_or(Checked::Nothing, |(_, checked)| *checked));
        CheckedTxs { pool_tip: Some(self.chain.tip().hash), txs: Arc::new(txs.collect()) }
    }

    fn mine(&mut self, candidates: &[Tx]) -> Vec<Tx> {
        let scene = Scene { chain: &self.chain, pool: &self.model.ledger };
        let block = self.traffic.block(scene, candidates);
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
        let (prices, chunks) =
            (tally.prices(self.model.limits.block_vbytes), block_chunks(&entries));
        if self.role != Role::Builder {
            self.witness(prices, &chunks);
        }
        self.pool.note_block_price(prices.price);
        let before = self.model.floor;
        self.model.follow_block(&chunks);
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
                Ok(fee_sat)
                    if has_dust(tx, fee_sat) || tx.vsize() > self.model.limits.tx_vbytes => {}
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
