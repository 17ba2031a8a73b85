//! The only ways in which transactions enter and leave. Each keeps the graph, the lookup tables,
//! the sums and the change log in step.

use ferro_chain::Tx;
use ferro_linearize::FeeRate;

use crate::graph::{ChunkKeys, Stage, TxSlot};
use crate::stored::Stored;
use crate::{AddCause, Change, Pool, RemoveCause};

impl Pool {
    /// Removes `slots` with their descendants.
    pub(crate) fn remove_with_descendants(
        &mut self,
        slots: impl IntoIterator<Item = TxSlot>,
        cause: RemoveCause,
        budget_ops: &mut u64,
    ) {
        let mut stage = Stage::default();
        for slot in slots {
            let node = stage.load(&self.graph, slot);
            stage.remove(node);
        }
        stage.remove_descendants();
        stage.split();
        stage.solve_within(&mut self.solver, budget_ops);
        let detached = self.begin_commit(&stage, cause);
        self.graph.attach(stage, detached);
    }

    /// Takes out the clusters that `stage` has copied, and drops the members that it removes. The
    /// caller then stores the new ones, and attaches the stage in place of the chunks that this returns.
    pub(crate) fn begin_commit(&mut self, stage: &Stage, cause: RemoveCause) -> ChunkKeys {
        if self.displaced.len() > 0 {
            for slot in stage.clusters_with_removals().flatten().filter_map(|node| node.slot) {
                self.displaced.mark_around(&self.graph.payload(slot).tx);
            }
        }
        stage.removed().for_each(|slot| self.note_departure(slot));
        let detached = self.graph.detach(stage);
        for slot in stage.removed().rev() {
            self.lookup.remove(&self.graph.payload(slot).tx, slot);
            self.release(slot, cause);
        }
        detached
    }

    /// Stores a new transaction, which the caller then attaches.
    pub(crate) fn store(&mut self, stored: Stored, feerate: FeeRate, cause: AddCause) -> TxSlot {
        self.log_owed_removal(&stored.tx.txid());
        let slot = self.graph.allocate(stored, feerate);
        self.index(slot);
        self.log_arrival(slot, cause);
        slot
    }

    /// Stores a transaction that will appear when the tip changes.
    pub(crate) fn store_hidden(&mut self, stored: Stored, feerate: FeeRate) -> TxSlot {
        let slot = self.graph.allocate_hidden(stored, feerate);
        self.index(slot);
        slot
    }

    fn index(&mut self, slot: TxSlot) {
        let tx = &self.graph.payload(slot).tx;
        self.lookup.insert(tx, slot);
        self.body_bytes += tx.allocated_bytes();
    }

    pub(crate) fn log_arrival(&mut self, slot: TxSlot, cause: AddCause) {
        let tx = self.tx_at(slot).clone();
        self.stats.admitted_txs += 1;
        self.stats.admitted_bytes += u64::from(tx.size());
        self.log(Change::Added { key: self.graph.key(slot), tx, cause });
    }

    /// Puts `tx` in the place of its detached twin. The lookup tables see no difference.
    pub(crate) fn swap_witness(&mut self, slot: TxSlot, tx: &Tx, cause: AddCause) {
        self.log_return(slot);
        let key = self.graph.key(slot);
        let twin = std::mem::replace(&mut self.graph.resize(slot, tx.vsize()).tx, tx.clone());
        self.body_bytes = self.body_bytes + tx.allocated_bytes() - twin.allocated_bytes();
        self.log(Change::Removed { key, tx: twin, cause: RemoveCause::WitnessSwapped });
        self.log(Change::Added { key: self.graph.key(slot), tx: tx.clone(), cause });
    }

    /// Frees a transaction that is detached or hidden, and out of the lookup tables.
    pub(crate) fn release(&mut self, slot: TxSlot, cause: RemoveCause) {
        self.log_return(slot);
        let (key, tx) = (self.graph.key(slot), self.free(slot));
        self.log(Change::Removed { key, tx, cause });
    }

    /// The same, without a word in the log.
    pub(crate) fn free(&mut self, slot: TxSlot) -> Tx {
        let tx = self.graph.release(slot).tx;
        self.body_bytes -= tx.allocated_bytes();
        tx
    }

    fn log(&mut self, change: Change) {
        self.stats.changes += 1;
        self.changes.push(change);
    }
}
