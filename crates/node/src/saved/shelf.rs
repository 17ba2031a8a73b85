//! The records, and the index that finds them by txid and by outpoint.

use std::ops::{Index as IndexOp, IndexMut, Range};

use ferro_chain::{OutPoint, Tx, Txid};
use smallvec::SmallVec;

use super::index::{Index, Tag};
use super::record::{Record, RecordId};

/// Holds every record that is not in the archive. Each is indexed under its members' txids, its unconfirmed ancestors' txids,
/// and the outpoints that its unconfirmed transactions spend.
#[derive(Debug)]
pub(super) struct Shelf {
    slots: Vec<Option<Record>>,
    free: Vec<Slot>,
    index: Index,
}

/// A record's place on the shelf. It is used again after the record ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Slot(u32);

/// The answer to a lookup, which seldom has more than one slot.
pub(super) type Slots = SmallVec<[Slot; 4]>;

impl Shelf {
    pub(super) fn new(seed: u64) -> Self {
        Self { slots: Vec::new(), free: Vec::new(), index: Index::new(seed) }
    }

    pub(super) fn insert(&mut self, record: Record) -> Slot {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            Slot(u32::try_from(self.slots.len() - 1).expect("memory runs out before the slots"))
        });
        for tag in self.tags(&record) {
            self.index.insert(tag, slot);
        }
        self.slots[slot.0 as usize] = Some(record);
        slot
    }

    pub(super) fn remove(&mut self, slot: Slot) -> Record {
        let record = self.slots[slot.0 as usize].take().expect("the slot is in use");
        for tag in self.tags(&record) {
            self.index.remove(tag, slot);
        }
        self.free.push(slot);
        record
    }

    /// Adds a transaction that is unconfirmed again.
    pub(super) fn add_tx(&mut self, slot: Slot, tx: &Tx) {
        for tag in self.tags_of_tx(&self[slot], tx).collect::<Tags>() {
            self.index.insert(tag, slot);
        }
        self[slot].txs = self[slot].txs.iter().chain([tx]).cloned().collect();
    }

    /// Drops the transactions that `is_confirmed` picks.
    pub(super) fn drop_txs(&mut self, slot: Slot, is_confirmed: impl Fn(&Tx) -> bool) {
        let record = &self[slot];
        let confirmed = record.txs.iter().filter(|tx| is_confirmed(tx));
        let tags: Tags = confirmed.flat_map(|tx| self.tags_of_tx(record, tx)).collect();
        if tags.is_empty() {
            return;
        }
        let left: Vec<Tx> = record.txs.iter().filter(|tx| !is_confirmed(tx)).cloned().collect();
        // The default is shared, so a confirmed record allocates nothing here.
        self[slot].txs = if left.is_empty() { Default::default() } else { left.into() };
        for tag in tags {
            self.index.remove(tag, slot);
        }
    }

    pub(super) fn get(&self, slot: Slot) -> Option<&Record> {
        self.slots[slot.0 as usize].as_ref()
    }

    /// How many places there are, in use or not.
    pub(super) fn places(&self) -> usize {
        self.slots.len()
    }

    /// The records in these places, last place first.
    pub(super) fn backwards(&self, places: Range<usize>) -> impl Iterator<Item = &Record> {
        self.slots[places].iter().rev().flatten()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.free.len() == self.slots.len()
    }

    /// The records that have `txid` as a member or as an unconfirmed ancestor.
    pub(super) fn holders(&self, txid: &Txid) -> Slots {
        let found = self.index.find(txid);
        distinct(found.filter(|slot| self[*slot].is_member(txid) || self[*slot].holds(txid)))
    }

    /// Where the record with this member and id is.
    pub(super) fn slot_of(&self, member: &Txid, id: RecordId) -> Option<Slot> {
        self.index.find(member).find(|slot| self[*slot].id == id)
    }

    /// The newest record that has `txid` as a member.
    pub(super) fn newest(&self, txid: &Txid) -> Option<Slot> {
        let found = self.index.find(txid).filter(|slot| self[*slot].is_member(txid));
        found.max_by_key(|slot| self[*slot].id)
    }

    /// The records with an unconfirmed transaction that spends `outpoint`.
    pub(super) fn spenders(&self, outpoint: &OutPoint) -> Slots {
        distinct(self.index.find(outpoint).filter(|slot| self[*slot].spender(outpoint).is_some()))
    }

    /// Whether at least `count` records seem to spend `outpoint`, without visiting more.
    pub(super) fn is_spent_by(&self, outpoint: &OutPoint, count: usize) -> bool {
        self.index.find(outpoint).take(count).count() == count
    }

    fn tags(&self, record: &Record) -> Tags {
        let members = record.members.iter().map(|txid| self.index.tag(txid));
        members.chain(record.txs.iter().flat_map(|tx| self.tags_of_tx(record, tx))).collect()
    }

    /// The entries that last while `tx` is unconfirmed.
    fn tags_of_tx(&self, record: &Record, tx: &Tx) -> impl Iterator<Item = Tag> {
        let as_ancestor = (!record.is_member(&tx.txid())).then(|| self.index.tag(&tx.txid()));
        tx.outpoints().map(|outpoint| self.index.tag(&outpoint)).chain(as_ancestor)
    }
}

impl IndexOp<Slot> for Shelf {
    type Output = Record;

    fn index(&self, slot: Slot) -> &Record {
        self.get(slot).expect("the slot is in use")
    }
}

/// `members` and `txs` are indexed, so only the shelf's own methods may change them.
impl IndexMut<Slot> for Shelf {
    fn index_mut(&mut self, slot: Slot) -> &mut Record {
        self.slots[slot.0 as usize].as_mut().expect("the slot is in use")
    }
}

type Tags = SmallVec<[Tag; 16]>;

fn distinct(found: impl Iterator<Item = Slot>) -> Slots {
    let mut slots: Slots = found.collect();
    slots.sort_unstable();
    slots.dedup();
    slots
}
