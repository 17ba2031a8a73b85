//! The acknowledged transactions that are outside the pool, as readers find them.
//!
//! A wallet that cannot see its own payment takes the coins for unspent. So what only the floor or the
//! cap [keeps out](Saved::kept_out), or has yet to be offered after a start, is shown as if it were pooled.
//! As in a pool, no two that are shown spend one coin: see [`rivals`]. A package pays to replace them: see [`roomy`].

mod rivals;
pub(crate) mod roomy;

use std::collections::{BTreeMap, BTreeSet, btree_map};

use ferro_chain::{ChainView, OutPoint, Tx, Txid};
use ferro_delivery::Majority;
use ferro_pool::Pool;
use ferro_pool::blockers::Subject;
use ferro_wire::courier::ParcelId;

use self::rivals::{Contest, contestants};
use crate::catalog::{RecordSlot, State};
use crate::reconciler::Reconciler;
use crate::record::Record;
use crate::{Saved, StorageError};

/// One slice of a listing looks at this many records, and ends sooner after this much [effort](Saved::effort).
const SLOTS_PER_SLICE: usize = 16_384;
const EFFORT_PER_SLICE: u64 = 8_192;

impl Reconciler {
    /// Notes that a record's transactions may be about to come into view or to leave it, unless the
    /// pool's own log tells of that.
    pub(super) fn note_outside(&mut self, slot: RecordSlot, record: &Record) {
        if may_be_outside(self.records.catalog[slot].state) {
            let txids = self.shown_txs(slot, record).map(Tx::txid);
            self.stirred.extend(txids);
        }
    }

    /// The same for a record that is about to be forgotten, after which nothing would lead to its rivals.
    pub(super) fn note_forgotten(&mut self, slot: RecordSlot, record: &Record) {
        self.note_outside(slot, record);
        if self.records.catalog[slot].is_open() {
            let rivals = contestants(self, self.shown_txs(slot, record).cloned());
            self.stirred.extend(rivals);
        }
    }

    /// A transaction of some record that can be read.
    fn saved_tx(&self, txid: Txid) -> Option<Tx> {
        let mut holders = self.records.catalog.candidates(Subject::Tx(txid));
        holders.find_map(|(slot, _)| self.records.get(slot).ok()?.find(&txid).cloned())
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
    /// Most builders have changed their answer about a parcel, which has the transaction `txid`.
    pub fn handle_majority(&mut self, (parcel, txid, majority): (ParcelId, Txid, Majority)) {
        let records = &mut self.reconciler.records;
        let owner = records.catalog.candidates(Subject::Tx(txid)).find_map(|(slot, _)| {
            Some((slot, records.cache.note_majority(records.catalog.rank(slot), parcel, majority)?))
        });
        if let Some((slot, record)) = owner {
            self.reconciler.note_outside(slot, &record);
            self.anteroom.handle_answer(slot);
        }
    }

    /// The transactions that may have come into view or left it, since this was last called. Their rivals may
    /// have too, and take reads of the disk to find.
    pub fn take_stirred(&mut self, with_rivals: bool) -> Vec<Txid> {
        let mut stirred = std::mem::take(&mut self.reconciler.stirred);
        if with_rivals {
            let txids = BTreeSet::from_iter(stirred.iter().copied());
            let txs = txids.into_iter().filter_map(|txid| self.reconciler.saved_tx(txid));
            stirred.extend(contestants(&self.reconciler, txs));
        }
        stirred
    }

    /// The saved transactions that may come into view or leave it, as `tx` leaves the pool or enters it.
    pub fn stirred_by(&self, tx: &Tx) -> BTreeSet<Txid> {
        contestants(&self.reconciler, std::iter::once(tx).cloned())
    }

    /// A transaction that is kept out, unless a rival is shown in its place or in an ancestor's.
    pub fn shown_outside(
        &self,
        txid: Txid,
        pool: &Pool,
        chain: &dyn ChainView,
    ) -> Result<Option<Tx>, StorageError> {
        Contest::new(&self.reconciler, pool, chain).shown(txid)
    }

    /// Whether some that are outside the pool may not have been judged by the newest blocks yet.
    pub fn is_outside_behind(&self) -> bool {
        !self.reconciler.scanner.is_idle() && self.reconciler.records.catalog.stats().waiting > 0
    }

    /// Whether the records of undone blocks may still be taken for settled. Those that the pool has no room for
    /// are then shown nowhere.
    pub fn is_reopening(&self) -> bool {
        let scanner = &self.reconciler.scanner;
        scanner.lowest_undone_height().is_some() && !scanner.is_idle() && !scanner.lacks_rivals()
    }

    /// A measure of all the work on records so far, in which an input counts one. That is about a quarter of a
    /// microsecond. A stranger chooses how large a record is, so readers go by this, and not by their questions' number.
    pub fn effort(&self) -> u64 {
        self.reconciler.records.effort.get()
    }

    /// Does as [`shown_outside`](Self::shown_outside), and judges each transaction only once.
    pub fn kept_out_txs(
        &self,
        pool: &Pool,
        chain: &dyn ChainView,
    ) -> impl FnMut(Txid) -> Result<Option<Tx>, StorageError> {
        let mut judged = BTreeMap::<Txid, Option<Tx>>::new();
        move |txid| {
            if self.reconciler.records.catalog.candidates(Subject::Tx(txid)).next().is_none() {
                return Ok(None);
            }
            Ok(match judged.entry(txid) {
                btree_map::Entry::Occupied(known) => known.get().clone(),
                btree_map::Entry::Vacant(place) => {
                    place.insert(self.shown_outside(txid, pool, chain)?).clone()
                }
            })
        }
    }

    /// Finds the kept-out transaction that spends a coin. One record's coins together cost little more than one.
    pub fn kept_out_spenders<'a>(
        &'a self,
        pool: &'a Pool,
        chain: &'a dyn ChainView,
    ) -> impl FnMut(OutPoint) -> Result<Option<Tx>, StorageError> {
        let mut contest = Contest::new(&self.reconciler, pool, chain);
        let mut shown = self.kept_out_txs(pool, chain);
        move |coin| {
            for slot in rivals::best_spenders(&self.reconciler, coin) {
                if let Some(txid) = contest.spender_in(slot, coin)?
                    && let Some(tx) = shown(txid)?
                {
                    return Ok(Some(tx));
                }
            }
            Ok(None)
        }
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
        let most_effort = self.effort() + EFFORT_PER_SLICE;
        for at in start..end {
            let entry = records.catalog.range(at..at + 1).next();
            let outside = entry.filter(|(_, entry)| entry.is_open() && may_be_outside(entry.state));
            let Some((slot, _)) = outside else { continue };
            if self.effort() >= most_effort {
                return Ok(Some(at));
            }
            for tx in self.reconciler.shown_txs(slot, &*records.get(slot)?) {
                txids.extend(self.shown_outside(tx.txid(), pool, chain)?.map(|tx| tx.txid()));
            }
        }
        Ok((end < records.catalog.slot_count()).then_some(end))
    }
}

fn may_be_outside(state: State) -> bool {
    matches!(state, State::Unjudged | State::Waiting)
}
