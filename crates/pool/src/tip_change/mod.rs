//! Following the chain: blocks and reorganizations (rule 8).
//!
//! A block takes 170,000 transactions out of the pool, and a reorganization can put a million back.
//! No rescue may wait for that, and nobody may see it half done. So a change of tip has four parts:
//!
//! 1. [`returning`], on any thread: find which of the undone transactions are valid on the new tip,
//!    and worth their room.
//! 2. [`plan`], in slices: work out what the pool will be. It is still on the old tip meanwhile, and
//!    judges, admits and answers as usual. What changes in between is planned again.
//! 3. The switch, in one short step together with the chain's: what leaves is hidden, what returns
//!    appears, and the index of chunks is rewritten in one pass.
//! 4. [`tidying`], in slices: free what was hidden, write the change log, and evict down to the cap.

mod plan;
mod returning;
mod state;
mod tidying;

use std::sync::Arc;

use ferro_chain::{ChainView, CheckedTxs, Tx, UndoneTxs};

pub use returning::{Reorganization, Returning};
pub(crate) use state::{Leftovers, Plan};

use crate::Pool;

/// The transactions of a valid block.
pub type BlockTxs = Arc<dyn AsRef<[Tx]> + Send + Sync>;

impl Pool {
    /// The part of a reorganization that needs no pool. Each list has the **lowest block first**.
    pub fn reorganization(
        &self,
        disconnected: Vec<Arc<dyn UndoneTxs>>,
        connected: Vec<BlockTxs>,
    ) -> Reorganization {
        let (limits, hasher) = (self.limits.clone(), self.lookup.scratch_hasher());
        Reorganization { disconnected, connected: Some(connected), limits, hasher }
    }

    /// The same if the new blocks are too many for memory. The new chain is then asked about every undone
    /// and every pooled transaction, and [`begin_tip_change`](Self::begin_tip_change) needs no blocks.
    pub fn deep_reorganization(&self, disconnected: Vec<Arc<dyn UndoneTxs>>) -> Reorganization {
        Reorganization { connected: None, ..self.reorganization(disconnected, Vec::new()) }
    }

    /// Starts to prepare for a new tip. `returning` is present if blocks are disconnected.
    pub fn begin_tip_change(
        &mut self,
        connected: Vec<BlockTxs>,
        returning: Option<Returning>,
        unix_s: u64,
    ) {
        assert!(self.plan.is_none(), "one change of tip at a time");
        self.plan = Some(Box::new(Plan::new(connected, returning, &self.limits, unix_s)));
        self.graph.watch();
    }

    /// Says where a [listing](Self::advance_listing) found the transactions of the first new block. That only
    /// saves looking for them.
    pub fn expect_slots(&mut self, checked: CheckedTxs) {
        self.plan.as_mut().expect("a change of tip has begun").listed = checked;
    }

    /// Whether a change of tip has begun, and has yet to be committed.
    pub fn is_preparing(&self) -> bool {
        self.plan.is_some()
    }

    /// Whether the change that has begun need not wait for the last to be tidied up. A block does not wait for
    /// a surplus to be evicted. A reorganization does, or each would add its own.
    pub fn may_prepare(&self) -> bool {
        self.plan.as_ref().is_some_and(|plan| match plan.is_reorganization {
            true => !self.wants_tidying(),
            false => !self.leftovers.has_news(),
        })
    }

    /// Prepares for the tip of `next`, by about `steps` quarters of a microsecond. Nothing that a
    /// reader can see changes. It must be that it [`may_prepare`](Self::may_prepare).
    ///
    /// Returns whether the pool is ready, which it stays until it next changes.
    pub fn prepare_tip_change(&mut self, next: &dyn ChainView, steps: usize) -> bool {
        assert!(self.may_prepare(), "hidden transactions are all of this change");
        let mut plan = self.plan.take().expect("a change of tip has begun");
        let is_ready = plan.advance(self, next, steps);
        self.plan = Some(plan);
        is_ready
    }

    /// Moves the pool to the tip that it is ready for. From now on every call is about that tip.
    pub fn commit_tip_change(&mut self) {
        let (successor, mut leftovers) = self.plan.take().expect("it is ready").finish();
        leftovers.unconfirmed().for_each(|slot| self.note_departure(slot));
        self.graph.switch(successor, leftovers.gone());
        leftovers.measure(self);
        self.leftovers = leftovers;
        self.displaced.mark_all();
        self.stats.changes += 1;
        self.tip_changes += 1;
    }

    /// Moves the pool to the tip that `chain` now has, with all four parts in one call.
    ///
    /// Each list holds the transactions of valid blocks, **lowest block first**.
    pub fn apply_tip_change(
        &mut self,
        disconnected: &[&[Tx]],
        connected: &[&[Tx]],
        chain: &dyn ChainView,
        unix_s: u64,
    ) {
        let connected: Vec<_> = connected.iter().map(|txs| Arc::new(txs.to_vec()) as _).collect();
        let undone = disconnected.iter().map(|txs| Arc::new(txs.to_vec()) as _).collect();
        let returning = (!disconnected.is_empty())
            .then(|| self.reorganization(undone, connected.clone()).run(chain));
        self.tidy(usize::MAX);
        self.begin_tip_change(connected, returning, unix_s);
        while !self.prepare_tip_change(chain, usize::MAX) {}
        self.commit_tip_change();
        self.tidy(usize::MAX);
    }
}
