//! Keeps each *ending* twice, so far apart that no bad sector takes both.
//!
//! An ending is a record that the store's owner cannot afford to lose alone, since what it has ended would go on.
//! Its commit has it once, and waits for no more. Soon afterwards one entry has it twice, under the same key. Only the
//! present value is ever repeated, so that changes nothing, and a salvage takes whichever copy is left.

use std::collections::BTreeMap;

use super::entry::{self, EntryBuilder};
use crate::checksum::CHECKSUM_BYTES;

/// Tells an ending by its key and its bytes.
pub type IsEnding = fn(u64, &[u8]) -> bool;

/// For an owner that has none.
pub const NO_ENDINGS: IsEnding = |_, _| false;
/// Twins outlast the loss of any two neighbouring blocks of a file system.
pub const APART_BYTES: usize = 8 << 10;

/// Follows the entries of a log.
#[derive(Debug)]
pub struct Twins {
    is_ending: IsEnding,
    /// The live endings that have no twin: where each ends, and its checksum.
    lone: BTreeMap<u64, (u64, [u8; CHECKSUM_BYTES])>,
    /// What the second copies take, by the starts of their segments.
    bytes: BTreeMap<u64, u64>,
}

/// Live records on their way to the end of the log.
pub struct Copies {
    is_ending: IsEnding,
    endings: Vec<(u64, Vec<u8>)>,
    draft: EntryBuilder,
    /// The size of the draft after the last ending.
    last_ending: usize,
}

impl Twins {
    pub fn new(is_ending: IsEnding) -> Self {
        Self { is_ending, lone: BTreeMap::new(), bytes: BTreeMap::new() }
    }

    /// Takes the entry at `position`, in the segment that begins at `segment_start`.
    pub fn follow(&mut self, segment_start: u64, position: u64, entry: &[u8]) {
        for change in entry::changes(entry) {
            let earlier = self.lone.remove(&change.key);
            let parts = change.checksummed.and_then(<[u8]>::split_last_chunk);
            let Some((record, checksum)) = parts.filter(|it| (self.is_ending)(change.key, it.0))
            else {
                continue;
            };
            let (end, bytes) = (
                position + change.end() as u64,
                entry::stored_bytes((record.len() + CHECKSUM_BYTES) as u32),
            );
            // Cleaning removes one file at a time, so only copies in one entry stay together.
            let is_twin = |(other_end, other): (u64, _)| {
                other == *checksum
                    && other_end > position
                    && other_end + APART_BYTES as u64 <= end - bytes
            };
            match earlier.is_some_and(is_twin) {
                true => *self.bytes.entry(segment_start).or_default() += bytes,
                false => _ = self.lone.insert(change.key, (end, *checksum)),
            }
        }
    }

    /// The keys of the endings that have no twin.
    pub fn lone(&self) -> impl Iterator<Item = u64> {
        self.lone.keys().copied()
    }

    /// Gives up on one that cannot be read. If it is copied or written again, it is followed again.
    pub fn forget(&mut self, key: u64) {
        self.lone.remove(&key);
    }

    /// The room that cleaning must not hope to gain, since it writes them again.
    pub fn bytes(&self) -> u64 {
        self.bytes.values().sum()
    }

    pub fn handle_removed(&mut self, segment_start: u64) {
        self.bytes.remove(&segment_start);
    }

    pub fn copies(&self) -> Copies {
        let (is_ending, draft) = (self.is_ending, EntryBuilder::new());
        Copies { is_ending, endings: Vec::new(), draft, last_ending: 0 }
    }
}

impl Copies {
    pub fn push(&mut self, key: u64, record: &[u8]) {
        self.draft.push(key, Some(record));
        if (self.is_ending)(key, record) {
            self.endings.push((key, record.to_vec()));
            self.last_ending = self.draft.size();
        }
    }

    /// Without the twins.
    pub fn size(&self) -> usize {
        self.draft.size()
    }

    /// The entry, with the endings once more at its end.
    pub fn finish(mut self) -> Option<EntryBuilder> {
        if !self.endings.is_empty() {
            self.draft.fill_to(self.last_ending + APART_BYTES);
        }
        self.endings.iter().for_each(|(key, record)| self.draft.push(*key, Some(record)));
        (!self.draft.is_empty()).then_some(self.draft)
    }
}
