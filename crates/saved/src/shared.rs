//! Undone ancestors that are kept once for all records.
//!
//! A stranger can pay thousands of our wallets out of one large family of transactions. If a
//! reorganization undoes it, a copy in each record would take gigabytes. So a record takes in only
//! what is small, and *borrows* the rest from here. It does not list its loans on the disk: after a
//! start its first reconciliation finds them again, by the parents that it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{Tx, Txid};
use ferro_wire::{Moment, Reader, WireError, Writer};

use super::ancestors::missing_from;
use super::catalog::RecordSlot;
use super::disk::Store;
use super::disk::format::FIRST_SHARED_KEY;
use super::limits::Size;
use super::record::Record;

/// How long an imported ancestor waits for the records that follow it.
pub(super) const WAIT_FOR_RECORDS: Duration = Duration::from_secs(600);

/// The shared ancestors. All are on the disk and in memory.
#[derive(Debug)]
pub(super) struct SharedAncestors {
    kept: Arc<BTreeMap<Txid, Kept>>,
    loans: BTreeMap<RecordSlot, Vec<Tx>>,
    unborrowed: BTreeSet<Txid>,
    /// Until then records that will borrow those may be on their way.
    no_sweep_before: Moment,
    next_key: u64,
    bytes: u64,
    max_bytes: u64,
}

/// The shared ancestors as they were at one moment, for use on any thread.
#[derive(Clone, Debug)]
pub(super) struct SharedView(Arc<BTreeMap<Txid, Kept>>);

#[derive(Clone, Debug)]
struct Kept {
    tx: Tx,
    key: u64,
    borrowers: u32,
}

impl SharedAncestors {
    /// Its keys begin above the store's `position`, since a file that could not be read may have any lower one.
    pub(super) fn new(max_bytes: u64, position: u64) -> Self {
        let (kept, loans, unborrowed, bytes) = Default::default();
        Self {
            kept,
            loans,
            unborrowed,
            no_sweep_before: Moment::START,
            next_key: FIRST_SHARED_KEY + 2 * position,
            bytes,
            max_bytes,
        }
    }

    /// Takes one that the disk holds. It may be there twice, if it was kept again before its deletion.
    pub(super) fn load(
        &mut self,
        key: u64,
        bytes: &[u8],
        store: &mut Store,
    ) -> Result<(), WireError> {
        let mut reader = Reader::new(bytes);
        let tx = reader.tx()?;
        if let Some(earlier) = self.remove(&tx.txid()) {
            store.delete_later(earlier);
        }
        reader.finish().map(|()| self.insert(key, tx))
    }

    pub(super) fn get(&self, txid: &Txid) -> Option<&Tx> {
        self.kept.get(txid).map(|kept| &kept.tx)
    }

    /// In the order of their txids.
    pub(super) fn all(&self) -> impl Iterator<Item = &Tx> {
        self.kept.values().map(|kept| &kept.tx)
    }

    pub(super) fn view(&self) -> SharedView {
        SharedView(self.kept.clone())
    }

    pub(super) fn loans(&self, slot: RecordSlot) -> &[Tx] {
        self.loans.get(&slot).map_or(&[], Vec::as_slice)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Keeps `tx` until the next [sweep](Self::sweep) at least, if there is room.
    pub(super) fn keep(&mut self, tx: &Tx, store: &mut Store) {
        if !self.kept.contains_key(&tx.txid())
            && self.bytes + u64::from(tx.size()) <= self.max_bytes
        {
            store.put_later(self.next_key, encode(tx));
            self.insert(self.next_key, tx.clone());
        }
    }

    /// Writes those that have these keys once more.
    pub(super) fn write_again(&self, keys: &BTreeSet<u64>, store: &mut Store) {
        for kept in self.kept.values().filter(|kept| keys.contains(&kept.key)) {
            store.put_later(kept.key, encode(&kept.tx));
        }
    }

    /// Keeps an ancestor that has come ahead of its records. Returns its key, if there was room.
    pub(super) fn import(&mut self, tx: &Tx, store: &mut Store, now: Moment) -> Option<u64> {
        self.no_sweep_before = now + WAIT_FOR_RECORDS;
        self.keep(tx, store);
        Some(self.kept.get(&tx.txid())?.key)
    }

    /// Keeps `tx` and lends it to a record. Returns whether there was room.
    pub(super) fn lend(&mut self, slot: RecordSlot, tx: &Tx, store: &mut Store) -> bool {
        self.keep(tx, store);
        let Some(tx) = self.borrow(&tx.txid()) else { return false };
        self.loans.entry(slot).or_default().push(tx);
        true
    }

    pub(super) fn end_loans(&mut self, slot: RecordSlot) {
        for txid in self.loans.remove(&slot).iter().flatten().map(Tx::txid) {
            let kept = Arc::make_mut(&mut self.kept).get_mut(&txid).expect("what is lent is kept");
            kept.borrowers -= 1;
            if kept.borrowers == 0 {
                self.unborrowed.insert(txid);
            }
        }
    }

    fn borrow(&mut self, txid: &Txid) -> Option<Tx> {
        let kept = Arc::make_mut(&mut self.kept).get_mut(txid)?;
        kept.borrowers += 1;
        self.unborrowed.remove(txid);
        Some(kept.tx.clone())
    }

    /// Deletes what nobody borrows. Every record must have been reconciled since it was loaded or repeated.
    pub(super) fn sweep(&mut self, store: &mut Store, now: Moment) {
        if now < self.no_sweep_before {
            return;
        }
        for txid in std::mem::take(&mut self.unborrowed) {
            store.delete_later(self.remove(&txid).expect("it was kept"));
        }
    }

    fn insert(&mut self, key: u64, tx: Tx) {
        self.next_key = self.next_key.max(key + 2);
        self.bytes += u64::from(tx.size());
        self.unborrowed.insert(tx.txid());
        Arc::make_mut(&mut self.kept).insert(tx.txid(), Kept { tx, key, borrowers: 0 });
    }

    /// Returns its key.
    fn remove(&mut self, txid: &Txid) -> Option<u64> {
        let Kept { tx, key, .. } = Arc::make_mut(&mut self.kept).remove(txid)?;
        self.bytes -= u64::from(tx.size());
        Some(key)
    }
}

fn encode(tx: &Tx) -> Vec<u8> {
    let mut bytes = Vec::new();
    bytes.tx(tx);
    bytes
}

impl SharedView {
    /// Gives a record that is to leave this node the ancestors that it borrows, if they all fit.
    /// Otherwise it returns their txids.
    pub(super) fn complete(&self, record: &mut Record) -> Vec<Txid> {
        if self.0.is_empty() {
            return Vec::new();
        }
        let borrowed = missing_from(record, |txid| Some(self.0.get(txid)?.tx.clone()));
        let add = |size: Size, tx| size.with(tx, record.rung_count());
        if borrowed.iter().fold(Size::of(record), add).check().is_err() {
            return borrowed.iter().map(Tx::txid).collect();
        }
        record.ancestors = [&*record.ancestors, &borrowed].concat().into();
        Vec::new()
    }
}
