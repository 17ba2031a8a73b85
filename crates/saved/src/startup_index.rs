//! An index on the disk of which records were settled, so that a start can reconcile the others first.
//!
//! A busy relay has a million settled records, and finding that out again takes seconds. The index only
//! sets the order of the reconciliations, so it does no harm if it is stale, wrong or missing.

use ferro_wire::{Reader, WireError, Writer};

use super::disk::Store;
use super::disk::format::{STARTUP_INDEX_KEY, Serial};
use super::records::Records;
use crate::StorageError;

/// What a salvage must leave in the store. It stands in place of the startup index, which older programs take for a bad one.
pub const SALVAGE_MARK: (u64, Vec<u8>) = (STARTUP_INDEX_KEY, Vec::new());

/// Fewer settled records than this hold up no other for long.
const MIN_SETTLED: u64 = if cfg!(test) { 100 } else { 10_000 };
/// More open ones would take longer to note than a turn should last.
const MAX_OPEN: u64 = 250_000;
const SLOTS_PER_SLICE: usize = if cfg!(test) { 64 } else { 65_536 };

/// All the records below `end` were settled or idle, but for the `open` ones.
#[derive(Debug, Default)]
pub(super) struct StartupIndex {
    end: u64,
    open: Vec<u64>,
}

/// A walk through the catalog, that makes the startup index.
#[derive(Debug, Default)]
pub(super) struct IndexWalk {
    startup_index: StartupIndex,
    position: usize,
}

impl StartupIndex {
    /// What the disk has, or else one that takes every record for open.
    pub(super) fn read(store: &Store) -> Self {
        let bytes = store.get(STARTUP_INDEX_KEY).ok().flatten();
        bytes.and_then(|bytes| Self::decode(&bytes).ok()).unwrap_or_default()
    }

    /// Whether the disk has been salvaged, and has yet to be told what follows from that. One that could not be
    /// rewritten has no mark, and stays damaged.
    pub(super) fn is_salvage_mark(store: &Store) -> Result<bool, StorageError> {
        Ok(store.reader().is_damaged() || store.get(SALVAGE_MARK.0)? == Some(SALVAGE_MARK.1))
    }

    /// The startup index goes with the last record.
    pub(super) fn delete_if_void(records: &mut Records) {
        if records.catalog.is_empty()
            && records.store.get(STARTUP_INDEX_KEY).is_ok_and(|bytes| bytes.is_some())
        {
            records.store.delete_later(STARTUP_INDEX_KEY);
        }
    }

    pub(super) fn was_settled(&self, Serial(serial): Serial) -> bool {
        serial < self.end && self.open.binary_search(&serial).is_err()
    }

    /// Each serial is written as the step from the one before.
    fn encode(mut self) -> Vec<u8> {
        self.open.sort_unstable();
        let mut bytes = Vec::new();
        bytes.varint(self.end).varint(self.open.len() as u64);
        for (serial, last) in self.open.iter().zip([&0].into_iter().chain(&self.open)) {
            bytes.varint(serial - last);
        }
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let (mut reader, mut last) = (Reader::new(bytes), 0u64);
        let (end, count) = (reader.varint()?, reader.varint()?);
        let next = |_| {
            last = last.wrapping_add(reader.varint()?);
            Ok(last)
        };
        Ok(Self { end, open: (0..count).map(next).collect::<Result<_, _>>()? })
    }
}

impl IndexWalk {
    /// Begins a walk, if it is worth one.
    pub(super) fn begin(records: &Records) -> Option<Self> {
        let stats = records.catalog.stats();
        let settled = stats.confirmed + stats.conflicted + stats.abandoned;
        let open = stats.unjudged + stats.pooled + stats.waiting;
        (settled >= MIN_SETTLED && open <= MAX_OPEN).then(Self::default)
    }

    /// Does one slice, and after the last one writes the startup index. Returns the walk if it goes on.
    pub(super) fn advance(mut self, records: &mut Records) -> Option<Self> {
        let slots = self.position..self.position + SLOTS_PER_SLICE;
        self.position = slots.end;
        for (_, entry) in records.catalog.range(slots) {
            match entry.is_open() {
                true => self.startup_index.open.push(entry.serial.0),
                false => self.startup_index.end = self.startup_index.end.max(entry.serial.0 + 1),
            }
        }
        if self.position < records.catalog.slot_count() {
            return Some(self);
        }
        if StartupIndex::is_salvage_mark(&records.store) != Ok(true) {
            records.store.put_later(STARTUP_INDEX_KEY, self.startup_index.encode());
        }
        None
    }
}
