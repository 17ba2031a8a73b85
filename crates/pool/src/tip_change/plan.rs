//! Working out what the pool will be on a new tip, while it goes on changing on the old one.
//!
//! The blocks are read first, which marks the pooled transactions that leave, and stores those that
//! return, hidden. Then each cluster that loses only some members, or gains any, is staged and
//! linearized for the graph's [`Successor`]. A transaction that comes or changes meanwhile loses its
//! marks, and is checked against the new chain by itself.
//!
//! No flood of admissions can keep the tip from moving. The first pass goes over each transaction
//! once, and leaves aside all that is joined to a change. That is planned in at most [`LATE_SLICES`] more.

use std::collections::{BTreeSet, VecDeque};

use ferro_chain::{
    ChainView, Checked, CheckedTxs, Coin, GENESIS_TXID, OutPoint, Tx, prefetch, rules,
};
use smallvec::SmallVec;

use super::returning::{Undone, txs_of};
use super::state::Departures;
use super::{BlockTxs, Leftovers, Plan, Returning};
use crate::graph::{Stage, Successor, TxSlot, TxSlotSet};
use crate::lookup::BATCH_TXS;
use crate::stored::{Locks, Stored, feerate_of};
use crate::{Limits, Pool, RemoveCause};

/// What things cost, where finding one of a block's transactions in the pool is one step.
const RETURN_STEPS: usize = 3;
const STAGED_STEPS: usize = 5;
const CHECK_STEPS: usize = 8;
const OPS_PER_STEP: u64 = 16;
/// Beyond [`Limits::tip_change_ops`], each staged transaction earns this share of it. That is enough
/// for ordinary clusters, however many of them return.
const OPS_SHARE: u64 = 5_000;
/// Once only changes are left to plan, each slice is twice as long as the one before. This one goes on
/// until all is done.
const LATE_SLICES: u32 = 8;
/// How many transactions ahead each link of a chain of cache misses is asked for.
const LINK_DISTANCE: usize = 6;

/// Transactions that are joined on the old tip or the new one.
#[derive(Default)]
struct Group {
    returning: SmallVec<[TxSlot; 4]>,
    pooled: SmallVec<[TxSlot; 4]>,
    /// Each child of a returning transaction, with that parent.
    links: SmallVec<[(TxSlot, TxSlot); 4]>,
}

/// A group was left for the late slices, after this much of it had been found.
struct Postponed {
    txs: usize,
}

impl Plan {
    pub(super) fn new(
        connected: Vec<BlockTxs>,
        returning: Option<Returning>,
        limits: &Limits,
        unix_s: u64,
    ) -> Self {
        Self {
            is_reorganization: returning.is_some(),
            lacks_blocks: returning.as_ref().is_some_and(|returning| returning.lacks_blocks),
            unix_s,
            connected: connected.into(),
            position: 0,
            listed: CheckedTxs::default(),
            undone: returning.unwrap_or_default().undone.into_iter(),
            next_stripe: 0,
            departures: Departures::default(),
            group_fates: Departures::default(),
            unchecked: TxSlotSet::default(),
            returning: Vec::new(),
            next_returning: 0,
            leaving_clusters: TxSlotSet::default(),
            to_plan: VecDeque::new(),
            to_replan: TxSlotSet::default(),
            late_slices: 0,
            budget_ops: limits.tip_change_ops,
            successor: Successor::new(),
        }
    }

    /// Does one slice, and returns whether the plan is complete.
    pub(super) fn advance(&mut self, pool: &mut Pool, next: &dyn ChainView, steps: usize) -> bool {
        for slot in pool.graph.take_touched() {
            self.dissolve(pool, slot);
            self.departures.remove(slot);
            self.unchecked.insert(slot);
            self.to_replan.insert(slot);
        }
        let mut spent = 0;
        while spent < steps {
            spent += if let Some(steps) = self.read(pool, next) {
                steps
            } else if let Some(slot) = self.next_to_plan(pool) {
                self.plan_around(pool, slot, next)
            } else {
                return self.catch_up(pool, next, steps);
            };
        }
        false
    }

    /// Does one slice of planning what has changed, and returns whether that is all done.
    fn catch_up(&mut self, pool: &mut Pool, next: &dyn ChainView, steps: usize) -> bool {
        let (mut spent, mut allowed) = (0, steps.saturating_mul(1 << self.late_slices));
        self.late_slices = LATE_SLICES.min(self.late_slices + 1);
        while (spent < allowed || self.late_slices == LATE_SLICES)
            && let Some(slot) = self.to_replan.pop()
        {
            let group_steps = self.plan_around(pool, slot, next);
            spent += group_steps;
            // To stop just after a large group would only have it planned again.
            allowed = allowed.max(2 * group_steps);
        }
        self.to_replan.is_empty()
    }

    pub(super) fn finish(self) -> (Successor, Leftovers) {
        let departures = self.departures.union(&self.group_fates);
        (self.successor, Leftovers::new(departures, self.returning, self.is_reorganization))
    }

    /// Reads the next of what there is to read, and returns the steps that took.
    fn read(&mut self, pool: &mut Pool, next: &dyn ChainView) -> Option<usize> {
        if let Some(block) = self.connected.front().cloned() {
            let unread = &txs_of(&block)[self.position..];
            let batch = &unread[..unread.len().min(BATCH_TXS)];
            let steps = 1 + self.read_confirmed(pool, batch);
            self.position += batch.len();
            if batch.len() == unread.len() {
                self.connected.pop_front();
                (self.position, self.listed) = Default::default();
            }
            return Some(steps);
        }
        if let Some(undone) = self.undone.next() {
            self.prefetch_undone(pool);
            return Some(self.read_undone(pool, undone, next));
        }
        (self.is_reorganization && self.next_stripe < pool.graph.stripe_versions().len())
            .then(|| self.read_locks(pool, next))
    }

    fn read_confirmed(&mut self, pool: &Pool, batch: &[Tx]) -> usize {
        let listed = |at| match self.listed.at(self.position + at) {
            Checked::Pooled { slot, .. } => Some(TxSlot::from_number(slot)),
            Checked::Nothing | Checked::Witnesses => None,
        };
        let (guesses, mut steps) = ((0..batch.len()).map(listed).collect(), batch.len());
        for (tx, slot) in batch.iter().zip(pool.lookup.slots_of(&pool.graph, batch, guesses)) {
            // The pool has no conflicts within itself, so a pooled transaction has none.
            if let Some(slot) = slot {
                self.doom(pool, slot, RemoveCause::Confirmed);
                continue;
            }
            steps += tx.input_count();
            for rival in tx.outpoints().filter_map(|spent| pool.spender_of(&spent)) {
                self.doom(pool, rival, RemoveCause::Conflicted);
            }
        }
        steps
    }

    /// Asks for one more link of the memory that the next undone transactions need.
    fn prefetch_undone(&self, pool: &Pool) {
        let later = |distance| match self.undone.as_slice().get(distance)? {
            Undone::Returns { tx, .. } => Some(tx),
            Undone::Lost { .. } => None,
        };
        later(2 * LINK_DISTANCE).map(prefetch::head);
        later(LINK_DISTANCE).inspect(|tx| pool.lookup.prefetch(tx));
    }

    /// The same for planning the next that return.
    fn prefetch_returning(&self, pool: &Pool) {
        let later = |distance| self.returning.get(self.next_returning + distance).copied();
        later(3 * LINK_DISTANCE).inspect(|slot| pool.graph.prefetch(*slot));
        later(2 * LINK_DISTANCE).map(|slot| pool.tx_at(slot)).map(prefetch::head);
        if let Some(tx) = later(LINK_DISTANCE).map(|slot| pool.tx_at(slot)) {
            pool.lookup.prefetch_parents(tx);
            pool.lookup.prefetch_children(tx);
        }
    }

    fn read_undone(&mut self, pool: &mut Pool, undone: Undone, next: &dyn ChainView) -> usize {
        let (tx, fee_sat, locks) = match undone {
            Undone::Returns { tx, fee_sat, locks } => (tx, fee_sat, locks),
            Undone::Lost { txid, outputs } => {
                for child in
                    (0..outputs).filter_map(|vout| pool.spender_of(&OutPoint { txid, vout }))
                {
                    self.doom(pool, child, RemoveCause::Invalidated);
                }
                return 1 + outputs as usize;
            }
        };
        let stored = Stored::new(&tx, locks, fee_sat, self.unix_s, next.tip().height);
        self.returning.push(pool.store_hidden(stored, feerate_of(&tx, fee_sat)));
        RETURN_STEPS + tx.input_count() / 2
    }

    /// Looks in one stripe of the pool for what may no longer be valid.
    fn read_locks(&mut self, pool: &Pool, next: &dyn ChainView) -> usize {
        let (tip, mut steps) = (next.tip(), 2);
        for slot in pool.graph.stripe(self.next_stripe) {
            let Stored { tx, locks, .. } = pool.graph.payload(slot);
            steps += usize::from(*locks != Locks::None || self.lacks_blocks);
            let is_in_doubt = match locks {
                _ if self.lacks_blocks => true,
                Locks::None => false,
                Locks::Absolute => rules::check_final(tx, &tip).is_err(),
                Locks::Relative => true,
            };
            if is_in_doubt && self.departures.of(slot).is_none() && self.unchecked.insert(slot) {
                self.to_plan.push_back(slot);
            }
        }
        self.next_stripe += 1;
        steps
    }

    fn doom(&mut self, pool: &Pool, slot: TxSlot, cause: RemoveCause) {
        self.departures.insert(slot, cause);
        if !pool.graph.is_alone(slot) {
            self.leaving_clusters.insert(slot);
        }
    }

    fn next_to_plan(&mut self, pool: &Pool) -> Option<TxSlot> {
        if self.to_plan.is_empty() {
            self.to_plan.extend(std::iter::from_fn(|| self.leaving_clusters.pop()).take(BATCH_TXS));
            self.to_plan.iter().for_each(|&slot| pool.graph.prefetch(slot));
            self.to_plan.iter().for_each(|&slot| pool.graph.prefetch_cluster(slot));
        }
        self.prefetch_returning(pool);
        let returning = self.returning.get(self.next_returning).copied();
        self.next_returning += usize::from(returning.is_some());
        returning.or_else(|| self.to_plan.pop_front())
    }

    fn dissolve(&mut self, pool: &Pool, slot: TxSlot) {
        for member in self.successor.dissolve(&pool.graph, slot) {
            self.group_fates.remove(member);
            self.to_replan.insert(member);
        }
    }

    /// Plans the future of `slot` and of all that is joined to it, and returns the steps that took.
    fn plan_around(&mut self, pool: &mut Pool, slot: TxSlot, next: &dyn ChainView) -> usize {
        if !pool.graph.is_stored(slot) || pool.graph.is_hidden(slot) {
            self.unchecked.remove(slot);
        }
        if !pool.graph.is_stored(slot) || self.successor.has_planned(slot) {
            return 1;
        }
        let mut steps = 1;
        if !pool.graph.is_hidden(slot) {
            let cluster = pool.graph.cluster(slot);
            let members = || cluster.slots(cluster.all());
            steps += members().map(|member| self.check(pool, member, next)).sum::<usize>();
            let doomed = members().filter(|&member| self.departures.of(member).is_some()).count();
            let gains_parents = || {
                self.is_reorganization
                    && members().any(|member| returning_parents(pool, member).next().is_some())
            };
            if doomed == cluster.members.len() || (doomed == 0 && !gains_parents()) {
                return steps;
            }
        }
        let group = match self.gather(pool, slot) {
            Ok(group) => group,
            Err(Postponed { txs }) => return steps + txs,
        };
        if let ([alone], []) = (&group.returning[..], &group.pooled[..]) {
            self.successor.add_alone(&pool.graph, *alone);
            return RETURN_STEPS + pool.tx_at(*alone).output_count() / 2;
        }
        steps += group.pooled.iter().map(|&member| self.check(pool, member, next)).sum::<usize>();
        let mut stage = self.stage(pool, group);
        let (txs, start_ops) = (stage.nodes().len(), pool.solver.spent_ops);
        let earned_ops = (pool.limits.tip_change_ops / OPS_SHARE).saturating_mul(txs as u64);
        self.budget_ops =
            self.budget_ops.saturating_add(earned_ops).min(pool.limits.tip_change_ops);
        stage.solve_within(&mut pool.solver, &mut self.budget_ops);
        self.successor.add_group(&pool.graph, stage);
        steps + STAGED_STEPS * txs + ((pool.solver.spent_ops - start_ops) / OPS_PER_STEP) as usize
    }

    /// Checks a pooled transaction against the new chain, if that is due, and returns the steps.
    fn check(&mut self, pool: &Pool, slot: TxSlot, next: &dyn ChainView) -> usize {
        if !self.unchecked.remove(slot) || self.departures.of(slot).is_some() {
            return 0;
        }
        let tx = pool.tx_at(slot);
        if let Err(cause) = check_on(next, pool, tx) {
            self.departures.insert(slot, cause);
        }
        CHECK_STEPS * tx.input_count()
    }

    /// Finds the group of `start`, and dissolves the plans that it overlaps. A group can be most of the
    /// pool, so the first pass does not plan one that is changing: the next change would undo that.
    fn gather(&mut self, pool: &Pool, start: TxSlot) -> Result<Group, Postponed> {
        let (mut group, mut seen) = (Group::default(), BTreeSet::new());
        let mut to_visit = SmallVec::<[TxSlot; 8]>::from_slice(&[start]);
        while let Some(slot) = to_visit.pop() {
            if self.late_slices == 0 && self.to_replan.contains(slot) {
                seen.iter().chain([&start]).for_each(|&slot| _ = self.to_replan.insert(slot));
                return Err(Postponed { txs: seen.len() });
            }
            self.dissolve(pool, slot);
            self.to_replan.remove(slot);
            let mut reach = |other| {
                if other != start && seen.insert(other) {
                    to_visit.push(other);
                }
            };
            if pool.graph.is_hidden(slot) {
                group.returning.push(slot);
                let spender = |output| pool.lookup.any_spender(&pool.graph, &output);
                outputs_of(pool.tx_at(slot)).filter_map(spender).for_each(&mut reach);
            } else {
                group.pooled.push(slot);
                pool.graph.relatives(slot, |cluster, _| cluster.all()).for_each(&mut reach);
            }
            if self.is_reorganization {
                for parent in returning_parents(pool, slot) {
                    group.links.push((slot, parent));
                    reach(parent);
                }
            }
        }
        Ok(group)
    }

    /// Stages a group as it will be, split into clusters that have yet to be solved.
    fn stage(&mut self, pool: &Pool, mut group: Group) -> Stage {
        let (graph, mut stage) = (&pool.graph, Stage::default());
        group.returning.sort_unstable_by_key(|&slot| graph.arrival(slot));
        for &slot in &group.returning {
            let node = stage.add(graph.feerate(slot), []);
            stage.assign(node, slot);
        }
        group.pooled.iter().for_each(|&slot| _ = stage.load(graph, slot));
        let node_of = |slot| {
            let by_arrival = |&other: &TxSlot| graph.arrival(other);
            let returning = group.returning.binary_search_by_key(&graph.arrival(slot), by_arrival);
            returning.ok().or_else(|| stage.node_of(graph, slot)).expect("it is in the group")
        };
        let mut links: SmallVec<[_; 4]> =
            group.links.iter().map(|&(child, parent)| (node_of(child), node_of(parent))).collect();
        links.sort_unstable();
        links.into_iter().for_each(|(child, parent)| stage.link(child, parent));

        for cause in [RemoveCause::Conflicted, RemoveCause::Invalidated] {
            stage.remove_where(|slot| self.departures.of(slot) == Some(cause));
            stage.remove_descendants();
            self.note_removed(&stage, cause);
        }
        stage.remove_where(|slot| self.departures.of(slot) == Some(RemoveCause::Confirmed));
        if !group.returning.is_empty() {
            stage.trim(pool.limits.cluster_limit(), 0);
            self.note_removed(&stage, RemoveCause::Invalidated);
        }
        stage.split();
        stage
    }

    /// Gives `cause` to what `stage` removes and has none yet.
    fn note_removed(&mut self, stage: &Stage, cause: RemoveCause) {
        for slot in stage.removed().filter(|&slot| self.departures.of(slot).is_none()) {
            self.group_fates.insert(slot, cause);
        }
    }
}

/// Why a pooled transaction cannot stay on the tip of `next`, given that its unconfirmed parents do.
fn check_on(next: &dyn ChainView, pool: &Pool, tx: &Tx) -> Result<(), RemoveCause> {
    let tip = next.tip();
    let coin = |outpoint: OutPoint| {
        if let Some(coin) = next.coin(&outpoint) {
            Ok(coin)
        } else if next.confirmed_height(&tx.txid()).is_some() {
            Err(RemoveCause::Confirmed)
        } else if outpoint.txid == *GENESIS_TXID || next.confirmed_height(&outpoint.txid).is_some()
        {
            Err(RemoveCause::Conflicted)
        } else {
            let parent = pool.lookup.any_slot_of(&pool.graph, &outpoint.txid);
            let coin = parent.and_then(|slot| pool.tx_at(slot).coin(outpoint.vout, tip.height + 1));
            coin.ok_or(RemoveCause::Invalidated)
        }
    };
    let coins: SmallVec<[Coin; 2]> = tx.outpoints().map(coin).collect::<Result<_, _>>()?;
    rules::check_locks(tx, &coins, &tip, |at| next.median_time_at(at))
        .map_err(|_| RemoveCause::Invalidated)
}

fn returning_parents(pool: &Pool, slot: TxSlot) -> impl Iterator<Item = TxSlot> {
    let spent = pool.tx_at(slot).outpoints();
    let parents = spent.filter_map(|spent| pool.lookup.any_slot_of(&pool.graph, &spent.txid));
    parents.filter(|&parent| pool.graph.is_hidden(parent))
}

fn outputs_of(tx: &Tx) -> impl Iterator<Item = OutPoint> + use<> {
    let txid = tx.txid();
    (0..tx.output_count() as u32).map(move |vout| OutPoint { txid, vout })
}
