//! The rows and their findings: on the disk, with just enough in memory to find them.

use std::collections::BTreeMap;

use ferro_chain::{ChainView, OutPoint};
use ferro_pool::blockers::Subject;
use ferro_wire::WireError;

use super::row::{BlockId, Codec, Finding, Head, Key, Mark, Row};
use super::slots::{Slot, SlotSet};
use crate::StorageError;
use crate::saved::disk::Store;
use crate::saved::index::SubjectIndex;

pub(super) struct Table {
    pub head: Head,
    pub slots: SlotSet,
    pub index: SubjectIndex,
    /// By the serials of their rows.
    pub findings: BTreeMap<u64, Found>,
    /// The rows of which the coins have yet to be asked. Any other's spend is found by the scan.
    pub unchecked: SlotSet,
    /// What the next start may rely on.
    pub mark: Option<Mark>,
    /// The scan has read the active chain up to here.
    pub scanned_height: u32,
}

/// What memory has of a [`Finding`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Found {
    pub slot: Slot,
    pub block: BlockId,
    pub has_spender: bool,
    /// Whether its block is among those that have been scanned.
    pub is_active: bool,
}

impl Table {
    pub fn new(seed: u64) -> Self {
        let (head, slots, findings, unchecked, mark, scanned_height) = Default::default();
        Self {
            head,
            slots,
            index: SubjectIndex::new(seed),
            findings,
            unchecked,
            mark,
            scanned_height,
        }
    }

    /// Takes one value of the store, at a start.
    pub fn load(&mut self, key: u64, bytes: &[u8], store: &mut Store) -> Result<(), WireError> {
        match Key::of(key)? {
            Key::Row(slot) => self.add(slot, &Row::decode(bytes)?),
            Key::Finding(slot) => {
                let finding = Finding::decode(bytes)?;
                match read::<Row>(Key::Row(slot), store) {
                    Ok(Some(row)) if row.serial == finding.serial => {
                        self.findings.insert(finding.serial, Found::new(slot, &finding, false));
                    }
                    _ => store.delete_later(key),
                }
            }
            Key::Head => self.head = Head::decode(bytes)?,
            Key::Mark => {}
        }
        Ok(())
    }

    /// The rows of an outpoint. Only a salvage leaves more than one.
    pub fn find(
        &self,
        outpoint: OutPoint,
        store: &Store,
    ) -> Result<Vec<(Slot, Row)>, StorageError> {
        let mut rows = Vec::new();
        for slot in self.index.find(Subject::Coin(outpoint)).map(Slot) {
            let row = read::<Row>(Key::Row(slot), store)?;
            rows.extend(row.filter(|row| row.outpoint == outpoint).map(|row| (slot, row)));
        }
        Ok(rows)
    }

    /// Takes a row for a free slot. The caller writes it.
    pub fn insert(&mut self, slot: Slot, row: &Row, store: &mut Store) {
        // A refill brings rows that are older than some which have been checked.
        self.lower_mark(row.serial - 1, store);
        self.add(slot, row);
    }

    /// Forgets a row. The caller deletes it.
    pub fn remove(&mut self, slot: Slot, row: &Row, store: &mut Store) {
        self.slots.remove(slot);
        self.unchecked.remove(slot);
        self.index.remove([Subject::Coin(row.outpoint)].into_iter(), slot.0);
        if self.findings.remove(&row.serial).is_some() {
            store.delete_later(Key::Finding(slot).number());
        }
    }

    /// Keeps a row's finding, unless it has a better one. Returns whether that is now its confirmed spend.
    pub fn record(
        &mut self,
        (slot, finding): (Slot, &Finding),
        store: &mut Store,
        chain: &dyn ChainView,
    ) -> bool {
        let is_active =
            finding.block.height <= self.scanned_height + 1 && finding.block.is_in(chain);
        let new = Found::new(slot, finding, is_active);
        let worth = |found: &Found| (found.is_active, found.has_spender);
        if self.findings.get(&finding.serial).is_some_and(|old| worth(old) >= worth(&new)) {
            return false;
        }
        self.findings.insert(finding.serial, new);
        store.put_later(Key::Finding(slot).number(), finding.encode());
        is_active
    }

    pub fn is_spent(&self, serial: u64) -> bool {
        self.findings.get(&serial).is_some_and(|found| found.is_active)
    }

    /// Some blocks cannot be read, so no row's absence from the findings means anything.
    pub fn doubt_all(&mut self, store: &mut Store) {
        self.unchecked = self.slots.clone();
        self.lower_mark(0, store);
    }

    pub fn set_mark(&mut self, mark: Option<Mark>, store: &mut Store) {
        match mark {
            _ if self.mark == mark => {}
            Some(mark) => store.put_later(Key::Mark.number(), mark.encode()),
            None => store.delete_later(Key::Mark.number()),
        }
        self.mark = mark;
    }

    pub fn lower_mark(&mut self, serial: u64, store: &mut Store) {
        self.set_mark(
            self.mark.map(|mark| Mark { serial: mark.serial.min(serial), ..mark }),
            store,
        );
    }

    fn add(&mut self, slot: Slot, row: &Row) {
        self.slots.insert(slot);
        self.index.insert([Subject::Coin(row.outpoint)].into_iter(), slot.0);
        self.head.last_serial = self.head.last_serial.max(row.serial);
        if self.mark.is_none_or(|mark| row.serial > mark.serial) {
            self.unchecked.insert(slot);
        }
    }
}

impl Found {
    fn new(slot: Slot, finding: &Finding, is_active: bool) -> Self {
        Self { slot, block: finding.block, has_spender: finding.spender.is_some(), is_active }
    }
}

pub(super) fn read<T: Codec>(key: Key, store: &Store) -> Result<Option<T>, StorageError> {
    decode(store.get(key.number())?.as_deref())
}

pub(super) fn decode<T: Codec>(bytes: Option<&[u8]>) -> Result<Option<T>, StorageError> {
    let damaged = |why| StorageError::Failed(format!("a watched outpoint is damaged: {why}"));
    bytes.map(T::decode).transpose().map_err(damaged)
}
