//! The acknowledged transactions that are outside the pool, as readers find them.
//!
//! A wallet that cannot see its own payment takes the coins for unspent. So what only the floor or the
//! cap [keeps out](Saved::kept_out), or has yet to be offered after a start, is shown as if it were pooled.

use ferro_chain::{ChainView, OutPoint, Tx, Txid};
use ferro_pool::Pool;
use ferro_pool::blockers::Subject;

use crate::catalog::{RecordSlot, State};
use crate::reconciler::Reconciler;
use crate::record::Record;
use crate::{Saved, StorageError};

/// One slice of a listing looks at this many records, and reads this many of them.
const SLOTS_PER_SLICE: usize = 16_384;
const READS_PER_SLICE: usize = 64;

impl Reconciler {
    /// Notes that a record's transactions may be about to come into view or to leave it, unless the
    /// pool's own log tells of that.
    pub(super) fn note_outside(&mut self, slot: RecordSlot, record: &Record) {
        if may_be_outside(self.records.catalog[slot].state) {
            let txids = self.shown_txs(slot, record).map(Tx::txid);
            self.stirred.extend(txids);
        }
    }

    fn shown_txs<'a>(
        &self,
        slot: RecordSlot,
        record: &'a Record,
    ) -> impl Iterator<Item = &'a Tx> + use<'a> {
        record.package(self.ladders.shown(slot)).chain(&record.ancestors)
    }
}

impl Saved {
    /// The transactions that may have begun or ceased to be kept out, since this was last called.
    pub fn take_stirred(&mut self) -> Vec<Txid> {
        std::mem::take(&mut self.reconciler.stirred)
    }

    /// Whether some that are outside the pool may not have been judged by the newest blocks yet.
    pub fn is_outside_behind(&self) -> bool {
        !self.reconciler.scanner.is_idle() && self.reconciler.records.catalog.stats().waiting > 0
    }

    /// The kept-out transaction that spends `coin`, if there is one.
    pub fn kept_out_spender(
        &self,
        coin: OutPoint,
        pool: &Pool,
        chain: &dyn ChainView,
    ) -> Result<Option<Tx>, StorageError> {
        let records = &self.reconciler.records;
        for (slot, entry) in records.catalog.find(Subject::Coin(coin)) {
            if entry.is_open() && may_be_outside(entry.state) {
                let record = records.get(slot)?;
                let mut txs = self.reconciler.shown_txs(slot, &record);
                if let Some(tx) = txs.find(|tx| tx.outpoints().any(|spent| spent == coin))
                    && !self.kept_out(tx.txid(), pool, chain)?.is_empty()
                {
                    return Ok(Some(tx.clone()));
                }
            }
        }
        Ok(None)
    }

    /// Adds one slice of all kept-out transactions to `txids`, and returns where the next begins.
    pub fn list_kept_out(
        &self,
        start: usize,
        txids: &mut Vec<Txid>,
        (pool, chain): (&Pool, &dyn ChainView),
    ) -> Result<Option<usize>, StorageError> {
        let records = &self.reconciler.records;
        let end = records.catalog.slot_count().min(start + SLOTS_PER_SLICE);
        let mut reads = 0;
        for at in start..end {
            let entry = records.catalog.range(at..at + 1).next();
            let outside = entry.filter(|(_, entry)| entry.is_open() && may_be_outside(entry.state));
            let Some((slot, _)) = outside else { continue };
            if reads == READS_PER_SLICE {
                return Ok(Some(at));
            }
            reads += 1;
            for tx in self.reconciler.shown_txs(slot, &*records.get(slot)?) {
                txids.extend(self.kept_out(tx.txid(), pool, chain)?.first().map(Tx::txid));
            }
        }
        Ok((end < records.catalog.slot_count()).then_some(end))
    }
}

fn may_be_outside(state: State) -> bool {
    matches!(state, State::Unjudged | State::Waiting)
}
