//! Confirmed records, packed by the block that confirmed them.
//!
//! A busy node has twenty confirmed records for each open one, and all that is left for them is to be
//! asked about, and to end. Here they cost a third of what they do on the shelf, and a block's memory
//! is freed when its records end. To be changed in any other way, a record goes back to the shelf.

use std::collections::BTreeMap;

use ferro_chain::Txid;
use ferro_chain::hashing::KeyedHasher;
use ferro_chain::table::ShardedTable;
use ferro_relay::courier::Priority;

use super::record::{Record, RecordId, State};
use super::{Ending, Event, EventKind, Saved};
use crate::Output;

/// How many records are packed or ended before other inputs get a turn: about half a millisecond.
const RECORDS_PER_SLICE: usize = if cfg!(test) { 2 } else { 512 };

/// The confirmed records that have neither a ladder nor a note.
#[derive(Debug)]
pub(super) struct Archive {
    hasher: KeyedHasher,
    by_height: BTreeMap<u32, Volume>,
    len: u64,
}

/// The records of one block.
#[derive(Debug, Default)]
struct Volume {
    /// A record's members are neighbours, in their order.
    rows: Vec<Row>,
    /// The positions of the rows that are not void, by txid.
    index: ShardedTable<u32>,
}

/// One member of a record.
#[derive(Clone, Copy, Debug)]
struct Row {
    txid: Txid,
    id: RecordId,
    priority: Priority,
    by_courier: bool,
    is_first: bool,
    /// Whether the record has left.
    is_void: bool,
}

/// A row's height and position.
pub(super) type Place = (u32, usize);

impl Archive {
    pub(super) fn new(seed: u64) -> Self {
        Self { hasher: KeyedHasher::new(seed), by_height: BTreeMap::new(), len: 0 }
    }

    /// The number of records.
    pub(super) fn len(&self) -> u64 {
        self.len
    }

    pub(super) fn lowest_height(&self) -> Option<u32> {
        self.by_height.keys().next().copied()
    }

    /// The records that have `txid` as a member.
    pub(super) fn holders(&self, txid: &Txid) -> impl Iterator<Item = Record> {
        self.find(txid).map(|place| self.record(place))
    }

    /// Walks `count` rows backwards from just before `end`, and shows `visit` where each record starts.
    /// Returns where to go on, if there is more.
    pub(super) fn walk_back(
        &self,
        end: Place,
        mut count: usize,
        mut visit: impl FnMut(RecordId, Place),
    ) -> Option<Place> {
        for (&height, Volume { rows, .. }) in self.by_height.range(..=end.0).rev() {
            let stop = if height == end.0 { end.1.min(rows.len()) } else { rows.len() };
            let start = stop.saturating_sub(count);
            for at in (start..stop).rev().filter(|at| rows[*at].is_first && !rows[*at].is_void) {
                visit(rows[at].id, (height, at));
            }
            count -= stop - start;
            if count == 0 {
                return Some((height, start));
            }
        }
        None
    }

    /// The record that starts at a place.
    pub(super) fn record(&self, (height, first): Place) -> Record {
        let rows = &self.by_height[&height].rows[first..];
        let Row { id, priority, by_courier, .. } = rows[0];
        let count = 1 + rows[1..].iter().take_while(|row| !row.is_first).count();
        let members = rows[..count].iter().map(|row| row.txid).collect();
        Record::confirmed(id, members, height, priority, by_courier)
    }

    fn insert(&mut self, record: &Record, height: u32) {
        if !self.by_height.contains_key(&height)
            && let Some(mut last) = self.by_height.last_entry()
        {
            last.get_mut().rows.shrink_to_fit();
        }
        let Volume { rows, index } = self.by_height.entry(height).or_default();
        let Record { id, priority, by_courier, .. } = *record;
        for (member, &txid) in record.members.iter().enumerate() {
            let at = u32::try_from(rows.len()).expect("memory runs out before the positions");
            rows.push(Row {
                txid,
                id,
                priority,
                by_courier,
                is_first: member == 0,
                is_void: false,
            });
            let rehash = |at: &u32| self.hasher.hash(&rows[*at as usize].txid);
            index.insert_unique(self.hasher.hash(&txid), at, rehash);
        }
        self.len += 1;
    }

    /// Where the records that have `txid` as a member start.
    fn find(&self, txid: &Txid) -> impl Iterator<Item = Place> {
        let hash = self.hasher.hash(txid);
        self.by_height.iter().flat_map(move |(&height, Volume { rows, index })| {
            index.candidates(hash).filter_map(move |&at| {
                let first = rows[..=at as usize].iter().rposition(|row| row.is_first)?;
                (rows[at as usize].txid == *txid).then_some((height, first))
            })
        })
    }

    fn take(&mut self, (height, first): Place) -> Record {
        let record = self.record((height, first));
        let Volume { rows, index } = self.by_height.get_mut(&height).expect("the record is there");
        for (at, txid) in (first..).zip(record.members.iter()) {
            index.remove(self.hasher.hash(txid), |other| *other as usize == at);
            rows[at].is_void = true;
        }
        self.len -= 1;
        record
    }

    /// Takes any record of this height. If there is none left, frees the height.
    fn pop(&mut self, height: u32) -> Option<Record> {
        let rows = &mut self.by_height.get_mut(&height)?.rows;
        let Some(first) = rows.iter().rposition(|row| row.is_first && !row.is_void) else {
            self.by_height.remove(&height);
            return None;
        };
        let record = self.take((height, first));
        self.by_height.get_mut(&height)?.rows.truncate(first);
        Some(record)
    }
}

impl Saved {
    /// Moves some newly confirmed records off the shelf, and ends some of the oldest.
    pub(super) fn tend_archive(&mut self) {
        for _ in 0..RECORDS_PER_SLICE {
            let Some((slot, id)) = self.newly_confirmed.pop_front() else { break };
            if let Some(record) = self.shelf.get(slot).filter(|record| record.id == id)
                && let State::Confirmed { height } = record.state
                && record.rung.is_none()
                && !record.has_note
                && !self.chores.has_note(slot)
                && !self.is_buried(height)
            {
                self.leave_state(slot);
                self.archive.insert(&self.shelf.remove(slot), height);
            }
        }
        for _ in 0..RECORDS_PER_SLICE {
            let Some(height) = self.buried_volume() else { break };
            let Some(record) = self.archive.pop(height) else { break };
            self.chores.delete(record.keys());
            let event = Event { txids: record.members, kind: EventKind::Ended(Ending::Buried) };
            self.outputs.push_back(Output::Event(event));
        }
    }

    pub(super) fn is_archive_due(&self) -> bool {
        !self.newly_confirmed.is_empty() || self.buried_volume().is_some()
    }

    /// Puts the records that have `txid` as a member back on the shelf. They stay there, or a client
    /// could fill the archive with their void rows.
    pub(super) fn retrieve(&mut self, txid: &Txid) {
        while let Some(place) = { self.archive.find(txid).next() } {
            let record = self.archive.take(place);
            self.insert(record);
        }
    }

    /// Puts the records that were confirmed above `height` back on the shelf.
    pub(super) fn retrieve_above(&mut self, height: u32) {
        while let Some((&top, _)) = self.archive.by_height.range(height + 1..).next_back() {
            while let Some(record) = self.archive.pop(top) {
                self.insert(record);
            }
        }
    }

    fn buried_volume(&self) -> Option<u32> {
        self.archive.lowest_height().filter(|height| self.is_buried(*height))
    }
}
