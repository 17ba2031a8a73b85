//! What is left to do once the pool is on its new tip. None of it changes a verdict or a template,
//! except that a pool which is far over its cap takes a moment to come down to it.

use ferro_chain::{Txid, prefetch};

use super::state::{Departures, Leftovers};
use crate::graph::{TxSlot, TxSlotSet};
use crate::lookup::{BATCH_TXS, PurgeCursor};
use crate::{AddCause, Pool, RemoveCause};

/// Visiting an entry of a table in order costs about this many times less than finding one.
const PURGE_ADVANTAGE: usize = 16;
/// Tidying up one confirmed transaction, with telling the node of it, costs about this much linearizing.
const OPS_PER_TX: u64 = 40;
/// The cost of logging any other change, as a multiple of a confirmation's. It is higher because it
/// wakes saved packages and orphans.
const NEWS_TXS: usize = 4;
const EVICTION_TXS: usize = 8;

impl Leftovers {
    pub(super) fn new(
        departures: Departures,
        returned: Vec<TxSlot>,
        is_reorganization: bool,
    ) -> Self {
        let mut unlogged = TxSlotSet::default();
        returned.iter().for_each(|&slot| _ = unlogged.insert(slot));
        let returned = returned.into_iter();
        Self { departures, returned, unlogged, is_reorganization, ..Self::default() }
    }

    /// Whether anything that left or returned has yet to be logged.
    pub(super) fn has_news(&self) -> bool {
        self.departures.has_unconfirmed()
            || !self.departures.confirmed.is_empty()
            || !self.unlogged.is_empty()
    }

    /// All that leaves.
    pub(super) fn gone(&self) -> TxSlotSet {
        let Departures { confirmed, conflicted, invalidated } = &self.departures;
        TxSlotSet::union([confirmed, conflicted, invalidated])
    }

    /// What was pooled, and leaves without having confirmed.
    pub(super) fn unconfirmed(&self) -> impl Iterator<Item = TxSlot> {
        let slots = self.departures.conflicted.iter().chain(self.departures.invalidated.iter());
        slots.filter(|&slot| !self.unlogged.contains(slot))
    }

    /// Looks at the pool just after its switch.
    pub(super) fn measure(&mut self, pool: &Pool) {
        self.is_reorganization |=
            pool.leftovers.is_reorganization && pool.leftovers.surplus_vbytes > 0;
        self.surplus_vbytes = pool.graph.index().vbytes().saturating_sub(pool.limits.max_vbytes);
        if self.surplus_vbytes > 0 {
            self.unfinished = pool.graph.unfinished().map(|slot| pool.graph.key(slot)).collect();
        }
        let confirmed = self.departures.confirmed.len();
        self.is_swept = confirmed > 0 && confirmed * PURGE_ADVANTAGE >= pool.len();
        self.purge = self.is_swept.then(PurgeCursor::default);
    }
}

impl Pool {
    /// Whether [`tidy`](Self::tidy) has anything to do.
    pub fn wants_tidying(&self) -> bool {
        self.leftovers.has_news() || self.leftovers.surplus_vbytes > 0
    }

    /// Finishes the last change of tip, for about the cost of `max_txs` confirmed transactions: frees
    /// and logs those that left, logs those that returned, and evicts what is over the cap.
    pub fn tidy(&mut self, max_txs: usize) {
        let mut done = 0;
        while done < max_txs && self.wants_tidying() {
            let Leftovers { departures, purge, returned, unlogged, .. } = &mut self.leftovers;
            done += if let Some(slot) = departures.conflicted.pop() {
                self.free_unconfirmed(slot, RemoveCause::Conflicted)
            } else if let Some(slot) = departures.invalidated.pop() {
                self.free_unconfirmed(slot, RemoveCause::Invalidated)
            } else if let Some(cursor) = purge {
                let (visited, is_over) = self.lookup.purge(cursor, &departures.confirmed);
                *purge = purge.take().filter(|_| !is_over);
                visited / (4 * PURGE_ADVANTAGE)
            } else if !departures.confirmed.is_empty() {
                self.free_confirmed(BATCH_TXS.min(max_txs - done))
            } else if !unlogged.is_empty() {
                let slot = returned.next().expect("all that is unlogged is listed");
                self.log_return(slot);
                NEWS_TXS
            } else {
                self.evict_surplus()
            };
            if !self.wants_tidying() {
                self.leftovers = Leftovers::default();
            }
        }
    }

    /// Logs that `slot` has returned, unless that is done. It must come before any other news of it.
    pub(crate) fn log_return(&mut self, slot: TxSlot) {
        if self.leftovers.unlogged.remove(slot) {
            self.log_arrival(slot, AddCause::Returned);
        }
    }

    /// Logs the removal of `txid`, if that is still owed. It must come before `txid` enters again.
    pub(crate) fn log_owed_removal(&mut self, txid: &Txid) {
        if self.leftovers.departures.has_unconfirmed()
            && let Some(slot) = self.lookup.any_slot_of(&self.graph, txid)
            && let Some(cause) = self.leftovers.departures.of(slot)
        {
            self.leftovers.departures.remove(slot);
            self.free_unconfirmed(slot, cause);
        }
    }

    fn free_unconfirmed(&mut self, slot: TxSlot, cause: RemoveCause) -> usize {
        let tx = &self.graph.payload(slot).tx;
        let inputs = tx.input_count();
        self.lookup.remove(tx, slot);
        // What returned only to overfill its cluster was never in the pool.
        if self.leftovers.unlogged.remove(slot) {
            self.free(slot);
        } else {
            self.release(slot, cause);
        }
        NEWS_TXS + inputs / 4
    }

    /// The highest slot is freed first, so that the lowest is used again first.
    fn free_confirmed(&mut self, max_txs: usize) -> usize {
        let confirmed = &mut self.leftovers.departures.confirmed;
        let batch: Vec<TxSlot> = std::iter::from_fn(|| confirmed.pop()).take(max_txs).collect();
        batch.iter().for_each(|&slot| self.graph.prefetch(slot));
        for &slot in &batch {
            prefetch::ids(self.tx_at(slot));
            self.graph.prefetch_cluster(slot);
        }
        if !self.leftovers.is_swept {
            self.lookup.remove_batch(&self.graph, &batch);
        }
        batch.iter().for_each(|&slot| self.release(slot, RemoveCause::Confirmed));
        batch.len()
    }

    /// Evicts one chunk, once the clusters that the switch left are optimal. Of those that replacements
    /// have left since, only the victim's must be. Otherwise a stream of them would hold back the next tip.
    ///
    /// What an old branch gave back does not lift the floor over a package that will make the next
    /// block: the floor stops at the best chunk for which that block has no room.
    fn evict_surplus(&mut self) -> usize {
        let worst = self.graph.index().worst_first().next();
        let unfinished = match self.leftovers.unfinished.pop() {
            Some(key) => self.graph.slot(key).or(worst.map(|worst| worst.slot)),
            None => {
                worst.map(|worst| worst.slot).filter(|&slot| !self.graph.cluster(slot).is_optimal)
            }
        };
        if let Some(slot) = unfinished {
            let start_ops = self.solver.spent_ops;
            self.graph.optimize(slot, &mut self.solver);
            return 1 + ((self.solver.spent_ops - start_ops) / OPS_PER_TX) as usize;
        }
        let (index, leftovers) = (self.graph.index(), &mut self.leftovers);
        let highest_floor = *leftovers.highest_floor.get_or_insert_with(|| {
            index
                .first_left_out()
                .filter(|_| leftovers.is_reorganization)
                .map(|chunk| chunk.feerate())
        });
        if let Some(worst) = worst.filter(|_| index.vbytes() > self.limits.max_vbytes) {
            // What replacements add meanwhile is in the headroom, and does not make this last longer.
            leftovers.surplus_vbytes = leftovers.surplus_vbytes.saturating_sub(worst.vbytes());
            self.evict(worst, highest_floor);
        }
        let excess_vbytes = self.graph.index().vbytes().saturating_sub(self.limits.max_vbytes);
        self.leftovers.surplus_vbytes = self.leftovers.surplus_vbytes.min(excess_vbytes);
        EVICTION_TXS
    }
}
