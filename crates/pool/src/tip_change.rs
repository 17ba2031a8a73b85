//! Following the chain: blocks and reorganizations (rule 8).

use std::cmp::Reverse;
use std::hint::black_box;

use ferro_chain::table::ShardedMap;
use ferro_chain::{ChainView, Coin, OutPoint, Tip, Tx, Txid, rules};
use smallvec::SmallVec;

use crate::commit::feerate_of;
use crate::graph::{Slot, Stage};
use crate::lookup::BATCH_TXS;
use crate::pool::{Locks, Stored};
use crate::{AddCause, Pool, RemoveCause, policy};

impl Pool {
    /// Moves the pool to the tip that `chain` now has, in one step.
    ///
    /// Each list holds the transactions of valid blocks, **lowest block first**.
    pub fn apply_tip_change(
        &mut self,
        disconnected: &[&[Tx]],
        connected: &[&[Tx]],
        chain: &dyn ChainView,
        unix_s: u64,
    ) {
        let mut budget_ops = self.limits.tip_change_ops;
        self.remove_confirmed(connected, &mut budget_ops);
        if !disconnected.is_empty() {
            self.return_unconfirmed(disconnected, connected, chain, unix_s, &mut budget_ops);
        }
        self.drain();
        self.displaced.stir_all();
    }

    fn remove_confirmed(&mut self, blocks: &[&[Tx]], budget_ops: &mut u64) {
        let mut confirmed = Vec::with_capacity(blocks.iter().map(|block| block.len()).sum());
        let mut conflicts = Vec::new();
        for batch in blocks.iter().flat_map(|block| block.chunks(BATCH_TXS)) {
            for (tx, slot) in batch.iter().zip(self.lookup.slots_of(&self.graph, batch)) {
                match slot {
                    // The pool has no conflicts within itself, so this one has none.
                    Some(slot) => confirmed.push(slot),
                    None => conflicts.extend(tx.outpoints().filter_map(|at| self.spender_of(&at))),
                }
            }
        }
        // In the order of memory. The highest is freed first, so the lowest is used again first.
        confirmed.sort_unstable_by_key(|&slot| Reverse(slot));
        self.graph.detach_confirmed(&confirmed, &mut self.solver, budget_ops);
        self.lookup.remove_all(&self.graph, &confirmed);
        self.changes.reserve(confirmed.len());
        for batch in confirmed.chunks(BATCH_TXS) {
            black_box(batch.iter().map(|&slot| self.tx_at(slot).allocated_bytes()).sum::<usize>());
            batch.iter().for_each(|&slot| self.release(slot, RemoveCause::Confirmed));
        }
        self.remove_with_descendants(conflicts, RemoveCause::Conflicted, budget_ops);
    }

    fn return_unconfirmed(
        &mut self,
        disconnected: &[&[Tx]],
        connected: &[&[Tx]],
        chain: &dyn ChainView,
        unix_s: u64,
        budget_ops: &mut u64,
    ) {
        let mut reorg = Reorg::new(self, chain);
        let unconfirmed = reorg.list_unconfirmed(disconnected, connected);
        unconfirmed.iter().for_each(|tx| reorg.stage_if_valid(tx));
        unconfirmed.iter().for_each(|tx| reorg.link_spenders(tx));
        reorg.remove_locked();
        let Reorg { mut stage, returning, tip, .. } = reorg;

        stage.remove_descendants();
        stage.trim(self.cluster_limit());
        stage.split();
        stage.solve_within(&mut self.solver, budget_ops);
        self.begin_commit(&stage, RemoveCause::Invalidated);
        for (node, (tx, locks)) in returning.into_iter().enumerate() {
            let staged = &stage.nodes()[node];
            if !staged.is_removed {
                let fee_sat = staged.feerate.fee.cast_unsigned();
                let stored = Stored::new(tx, locks, fee_sat, unix_s, tip.height);
                self.store(&mut stage, node, stored, AddCause::Returned);
            }
        }
        self.graph.attach(stage);
    }
}

/// The old branch's transactions on their way back. Their signatures were checked in their blocks.
struct Reorg<'p, 't> {
    pool: &'p Pool,
    chain: &'p dyn ChainView,
    tip: Tip,
    stage: Stage,
    /// Those that are valid on the new tip. They are the stage's first nodes, in this order.
    returning: Vec<(&'t Tx, Locks)>,
    /// Every transaction that is no longer confirmed, with its node if it is returning.
    unconfirmed: ShardedMap<Txid, Option<usize>>,
}

impl<'p, 't> Reorg<'p, 't> {
    fn new(pool: &'p Pool, chain: &'p dyn ChainView) -> Self {
        let unconfirmed = pool.lookup.scratch_map();
        let (tip, stage) = (chain.tip(), Stage::default());
        Self { pool, chain, tip, stage, returning: Vec::new(), unconfirmed }
    }

    /// The old branch's transactions that the new one lacks.
    fn list_unconfirmed(&mut self, disconnected: &[&'t [Tx]], connected: &[&[Tx]]) -> Vec<&'t Tx> {
        let old = disconnected.iter().copied().flatten();
        for tx in old.clone() {
            self.unconfirmed.insert(tx.txid(), None);
        }
        for tx in connected.iter().copied().flatten() {
            self.unconfirmed.remove(&tx.txid());
        }
        old.filter(|tx| self.unconfirmed.contains_key(&tx.txid())).collect()
    }

    fn stage_if_valid(&mut self, tx: &'t Tx) {
        if policy::check_alone(tx, &self.pool.limits, &self.tip).is_ok()
            && let Some(coins) = self.coins(tx)
            && let Ok(fee_sat) = policy::check_spends(tx, &coins, self.chain, &self.tip)
        {
            let parents = tx.outpoints().filter_map(|spent| *self.unconfirmed.get(&spent.txid)?);
            let node = self.stage.add(feerate_of(tx, fee_sat), parents);
            self.unconfirmed.insert(tx.txid(), Some(node));
            self.returning.push((tx, Locks::of(tx, &coins)));
        }
    }

    /// Makes the pooled spenders of `tx` its children, or removes them if it is not returning.
    fn link_spenders(&mut self, tx: &Tx) {
        let txid = tx.txid();
        let outputs = (0..tx.output_count() as u32).map(|vout| OutPoint { txid, vout });
        for slot in outputs.filter_map(|outpoint| self.pool.spender_of(&outpoint)) {
            let child = self.stage.load(&self.pool.graph, slot);
            match self.unconfirmed.get(&txid) {
                Some(&Some(parent)) => self.stage.link(child, parent),
                _ => self.stage.remove(child),
            }
        }
    }

    /// Removes the pooled transactions that are no longer final or mature.
    fn remove_locked(&mut self) {
        let locked = self.pool.graph.iter().filter(|(_, stored)| !self.is_unlocked(stored));
        for slot in locked.map(|(slot, _)| slot).collect::<Vec<Slot>>() {
            let node = self.stage.load(&self.pool.graph, slot);
            self.stage.remove(node);
        }
    }

    fn is_unlocked(&self, Stored { tx, locks, .. }: &Stored) -> bool {
        match locks {
            Locks::None => true,
            Locks::Absolute => rules::check_final(tx, &self.tip).is_ok(),
            Locks::Relative => self.coins(tx).is_some_and(|coins| {
                rules::check_locks(tx, &coins, &self.tip, |at| self.chain.median_time_at(at))
                    .is_ok()
            }),
        }
    }

    /// What `tx` spends, if it all exists.
    fn coins(&self, tx: &Tx) -> Option<SmallVec<[Coin; 2]>> {
        let coin = |outpoint: OutPoint| {
            let parent = match self.unconfirmed.get(&outpoint.txid) {
                Some(&node) => self.returning[node?].0,
                None => match self.pool.slot_of(&outpoint.txid) {
                    Some(slot) => self.pool.tx_at(slot),
                    None => return self.chain.coin(&outpoint),
                },
            };
            parent.coin(outpoint.vout, self.tip.height + 1)
        };
        tx.outpoints().map(coin).collect()
    }
}
