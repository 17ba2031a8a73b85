//! The pool's state.

use std::cell::Cell;
use std::sync::Arc;

use ferro_chain::{OutPoint, Tx, Txid, Verifier};
use ferro_linearize::FeeRate;

use crate::admission::SignatureCache;
use crate::floor::Floor;
use crate::graph::{Solver, TxGraph, TxSlot};
use crate::lookup::Lookup;
use crate::passed_over::PassedOver;
use crate::restoration::{Displaced, Vacated};
use crate::stored::Stored;
use crate::tip_change::{Leftovers, Plan};
use crate::{Change, Limits};

/// Unconfirmed transactions that are valid together on top of one chain tip.
///
/// Its owner must:
/// - give every call the same chain, and move its tip only together with
///   [`commit_tip_change`](Self::commit_tip_change), with nothing in between but
///   [`note_block_price`](Self::note_block_price);
/// - after that, call [`tidy`](Self::tidy) while it [`wants_tidying`](Self::wants_tidying);
/// - after each change, call [`restore`](Self::restore) and empty
///   [`drain_changes`](Self::drain_changes);
/// - call [`improve`](Self::improve) when idle, until [`is_optimal`](Self::is_optimal).
pub struct Pool {
    pub(crate) limits: Limits,
    pub(crate) signatures: SignatureCache,
    pub(crate) graph: TxGraph<Stored>,
    pub(crate) lookup: Lookup,
    pub(crate) solver: Box<Solver>,
    /// The work of verdicts that is not the solver's. Steps that only read the pool count too.
    pub(crate) checking_ops: Cell<u64>,
    pub(crate) floor: Floor,
    /// The highest floor that has been in effect, for [`take_fallen_floor`](Self::take_fallen_floor).
    pub(crate) turned_away: FeeRate,
    pub(crate) passed_over: PassedOver,
    pub(crate) displaced: Displaced,
    pub(crate) vacated: Vacated,
    pub(crate) changes: Vec<Change>,
    /// The next change of tip, while it is being prepared, and what is left of the last one.
    pub(crate) plan: Option<Box<Plan>>,
    pub(crate) leftovers: Leftovers,
    pub(crate) tip_changes: u64,
    /// The memory of its transactions.
    pub(crate) body_bytes: usize,
    pub(crate) stats: Stats,
}

/// What a pool holds, and what it has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// Pooled transactions.
    pub txs: usize,
    /// Their size.
    pub vbytes: u64,
    /// Their fees.
    pub fee_sat: u64,
    /// Displaced packages that are kept.
    pub displaced_packages: usize,
    /// Their memory.
    pub displaced_bytes: usize,
    /// What it has done since it was made.
    pub stats: Stats,
}

/// Counters that only ever rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// How many [`Change`]s and changes of tip there have been. While it stays the same, so do the
    /// pool's contents.
    pub changes: u64,
    /// Transactions that have entered, whether submitted, returned or restored.
    pub admitted_txs: u64,
    /// Their serialized bytes.
    pub admitted_bytes: u64,
    /// Accepted replacements.
    pub replacements: u64,
    /// By how much they raised the pool's fees.
    pub replacement_gain_sat: u64,
    /// The serialized bytes of what they added.
    pub replacement_bytes: u64,
    /// Displaced packages that came back.
    pub restorations: u64,
    /// How often one was tried again, whether or not it did.
    pub restoration_tries: u64,
    /// Transactions that were dropped because blocks passed them over.
    pub passed_over_txs: u64,
}

impl Pool {
    /// An empty pool. `seed` keys its tables and its linearizer, and must be unknown to peers.
    pub fn new(limits: Limits, verifier: Arc<dyn Verifier>, seed: u64) -> Self {
        Self {
            signatures: SignatureCache::new(verifier, seed),
            graph: TxGraph::new(limits.block_vbytes),
            lookup: Lookup::new(seed),
            solver: Box::new(Solver::new(seed)),
            checking_ops: Cell::new(0),
            floor: Floor::new(&limits),
            turned_away: limits.min_relay_feerate(),
            passed_over: PassedOver::default(),
            displaced: Displaced::new(limits.displaced_bytes),
            vacated: Vacated::default(),
            changes: Vec::new(),
            plan: None,
            leftovers: Leftovers::default(),
            tip_changes: 0,
            body_bytes: 0,
            stats: Stats::default(),
            limits: limits.clamped(),
        }
    }

    /// Takes the changes since the last call, in the order in which they happened.
    pub fn drain_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    /// Whether every cluster is known to be in its optimal order. Only a tip change can leave some
    /// that are not, and no verdict is ever based on those.
    pub fn is_optimal(&self) -> bool {
        self.graph.unfinished().next().is_none()
    }

    /// Makes clusters optimal, one whole cluster at a time, until `budget_ops` is spent. An
    /// operation takes about 15 ns.
    pub fn improve(&mut self, budget_ops: u64) {
        let end_ops = self.solver.spent_ops.saturating_add(budget_ops);
        while self.solver.spent_ops < end_ops {
            let Some(slot) = self.graph.unfinished().next() else { return };
            self.graph.optimize(slot, &mut self.solver);
        }
    }

    /// The operations spent on clusters so far.
    pub fn spent_ops(&self) -> u64 {
        self.solver.spent_ops
    }

    /// Its settings.
    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    /// The least feerate that a new transaction's chunk must have.
    pub fn floor(&self) -> FeeRate {
        self.floor.feerate()
    }

    /// Its counters.
    pub fn totals(&self) -> Totals {
        Totals {
            txs: self.graph.len(),
            vbytes: self.graph.index().vbytes(),
            fee_sat: self.graph.index().fee_sat(),
            displaced_packages: self.displaced.len(),
            displaced_bytes: self.displaced.bytes(),
            stats: self.stats,
        }
    }

    /// An estimate of its memory, transactions included.
    pub fn allocated_bytes(&self) -> usize {
        let indexes = self.graph.allocated_bytes() + self.lookup.allocated_bytes();
        indexes + self.body_bytes + self.displaced.bytes()
    }

    /// The size that counts against the cap. It leaves out what a change of tip has yet to evict.
    pub(crate) fn vbytes(&self) -> u64 {
        self.graph.index().vbytes().saturating_sub(self.leftovers.surplus_vbytes)
    }

    pub(crate) fn slot_of(&self, txid: &Txid) -> Option<TxSlot> {
        self.lookup.slot_of(&self.graph, txid)
    }

    /// The pooled transaction with the txid of `tx`, whatever its witness.
    pub fn twin_of(&self, tx: &Tx) -> Option<&Tx> {
        self.slot_of(&tx.txid()).map(|slot| self.tx_at(slot))
    }

    pub(crate) fn spender_of(&self, outpoint: &OutPoint) -> Option<TxSlot> {
        self.lookup.spender(&self.graph, outpoint)
    }

    pub(crate) fn tx_at(&self, slot: TxSlot) -> &Tx {
        &self.graph.payload(slot).tx
    }

    pub(crate) fn fee_at(&self, slot: TxSlot) -> u64 {
        self.graph.feerate(slot).fee.cast_unsigned()
    }
}
