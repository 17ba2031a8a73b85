//! One commit as bytes, and how a commit that was cut short is told from one that was damaged.
//!
//! An entry is a head, its changes, and padding to a multiple of the head's size, so that no head
//! spans two sectors. It is always written over zeros that have been synced. A crash can therefore
//! only leave some of its sectors blank, and the head says how many were blank to begin with. An
//! entry that fails its checksum without more blank sectors than that was written whole, and has
//! been damaged since.
//!
//! Among the changes there may be *ticks*, which change nothing. Each has a reading of the owner's
//! [clock](super::SavedStore::tick) in place of a key, or 0 if it only fills room.

use ferro_chain::Fields;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::checksum::{CHECKSUM_BYTES, append_checksum, strip_checksum};

/// The size of a head, and what every entry's size is a multiple of.
pub const HEAD_BYTES: usize = 32;
/// What a disk writes whole or not at all.
pub const SECTOR_BYTES: usize = 512;
/// What precedes a record: its key and its length.
const LABEL_BYTES: usize = 8 + 4;
/// In place of a record's length.
const DELETED: u32 = u32::MAX;
/// The same for a tick.
const TICK: u32 = u32::MAX - 1;

/// Where an entry lies, which its checksums cover.
#[derive(Clone, Copy, Debug)]
pub struct Address {
    /// From the start of its file.
    pub offset: u64,
    /// Differs for each position in each store. Strangers choose much of what a record holds, and
    /// must not be able to make it pass for a head.
    pub seed: u64,
    /// Masks each record's own checksum, so that they cannot make it pass for another record either.
    pub seal: u64,
}

/// What the start of an entry says.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    changes_bytes: u32,
    blank_sectors: u32,
    /// The position from which the log was still needed when this was written.
    pub needed_from: u64,
    checksum: u64,
}

/// A change, as it lies in an entry.
#[derive(Clone, Copy, Debug)]
pub struct Stored<'a> {
    pub key: u64,
    /// From the start of the entry to `checksummed`.
    pub offset: usize,
    /// The record with its own checksum, or `None` for a deletion.
    pub checksummed: Option<&'a [u8]>,
}

/// What lies where an entry should.
#[derive(Debug)]
pub enum Found<'a> {
    Entry(Head, &'a [u8]),
    /// Nothing, or part of a write that a crash cut short.
    End,
    Damage,
}

/// The changes of an entry that has yet to be given an address.
#[derive(Clone, Debug)]
pub struct EntryBuilder(Vec<u8>);

impl EntryBuilder {
    pub fn new() -> Self {
        Self(vec![0; HEAD_BYTES])
    }

    pub fn is_empty(&self) -> bool {
        self.0.len() == HEAD_BYTES
    }

    /// The size of the finished entry.
    pub fn size(&self) -> usize {
        self.0.len().next_multiple_of(HEAD_BYTES)
    }

    pub fn push(&mut self, key: u64, record: Option<&[u8]>) {
        self.0.extend(key.to_le_bytes());
        let len = record.map_or(DELETED, |record| (record.len() + CHECKSUM_BYTES) as u32);
        self.0.extend(len.to_le_bytes());
        if let Some(record) = record {
            let from = self.0.len();
            self.0.extend_from_slice(record);
            append_checksum(&mut self.0, from, key);
        }
    }

    pub fn tick(&mut self, reading: u64) {
        self.0.extend(reading.to_le_bytes());
        self.0.extend(TICK.to_le_bytes());
    }

    /// Has the next change begin no earlier than this.
    pub fn fill_to(&mut self, offset: usize) {
        while self.0.len() < offset {
            self.tick(0);
        }
    }

    pub fn finish(self, address: Address, needed_from: u64) -> Vec<u8> {
        let (size, Self(mut entry)) = (self.size(), self);
        let changes_bytes = u32::try_from(entry.len() - HEAD_BYTES).expect("calls are far smaller");
        entry.resize(size, 0);
        entry[..4].copy_from_slice(&changes_bytes.to_le_bytes());
        let records = changes(&entry).filter(|change| change.checksummed.is_some());
        for end in Vec::from_iter(records.map(|record| record.end())) {
            let checksum = entry[..end].last_chunk_mut().expect("a record ends with one");
            *checksum = (u64::from_le_bytes(*checksum) ^ address.seal).to_le_bytes();
        }
        let mut head = Vec::with_capacity(HEAD_BYTES);
        head.extend(changes_bytes.to_le_bytes());
        head.extend(count_blank_sectors(&entry, address).to_le_bytes());
        head.extend(needed_from.to_le_bytes());
        head.extend(xxh3_64_with_seed(&entry[HEAD_BYTES..], address.seed).to_le_bytes());
        append_checksum(&mut head, 0, address.seed);
        entry[..HEAD_BYTES].copy_from_slice(&head);
        entry
    }
}

impl Stored<'_> {
    /// Where the next label is.
    pub fn end(&self) -> usize {
        self.offset + self.checksummed.map_or(0, <[u8]>::len)
    }

    /// The seal under which it is a record that passes its own checksum.
    pub fn seal(&self) -> Option<u64> {
        let (record, checksum) = self.checksummed?.split_last_chunk()?;
        Some(xxh3_64_with_seed(record, self.key) ^ u64::from_le_bytes(*checksum))
    }
}

impl Head {
    pub fn read(bytes: &[u8], address: Address) -> Option<Self> {
        let mut fields = Fields(strip_checksum(bytes.get(..HEAD_BYTES)?, address.seed)?.0);
        Some(Self {
            changes_bytes: fields.u32().ok()?,
            blank_sectors: fields.u32().ok()?,
            needed_from: fields.u64().ok()?,
            checksum: fields.u64().ok()?,
        })
    }

    pub fn entry_bytes(&self) -> usize {
        (HEAD_BYTES + self.changes_bytes as usize).next_multiple_of(HEAD_BYTES)
    }
}

/// Looks at the start of `bytes`, which lie at `address`.
pub fn find(bytes: &[u8], address: Address) -> Found<'_> {
    let Some(head) = Head::read(bytes, address) else {
        return if bytes.get(..HEAD_BYTES).is_some_and(is_blank) {
            Found::End
        } else {
            Found::Damage
        };
    };
    let Some(entry) = bytes.get(..head.entry_bytes()) else { return Found::Damage };
    if xxh3_64_with_seed(&entry[HEAD_BYTES..], address.seed) == head.checksum {
        Found::Entry(head, entry)
    } else if count_blank_sectors(entry, address) > head.blank_sectors {
        Found::End
    } else {
        Found::Damage
    }
}

/// The changes of an entry that is known to be whole.
pub fn changes(entry: &[u8]) -> impl Iterator<Item = Stored<'_>> {
    labels(entry).filter(|label| !is_tick(entry, label))
}

/// The first reading of the clock in such an entry.
pub fn reading(entry: &[u8]) -> Option<u64> {
    labels(entry).find(|label| is_tick(entry, label) && label.key > 0).map(|label| label.key)
}

fn is_tick(entry: &[u8], label: &Stored<'_>) -> bool {
    entry[..label.offset].ends_with(&TICK.to_le_bytes())
}

/// Its changes and its ticks, which look like deletions.
fn labels(entry: &[u8]) -> impl Iterator<Item = Stored<'_>> {
    let changes_bytes = entry.first_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes));
    let end = HEAD_BYTES + changes_bytes as usize;
    let change = move |at| change_at(&entry[..end], at);
    std::iter::successors(change(HEAD_BYTES), move |last| change(last.end()))
}

/// The entry at the start of `bytes`, if its head is intact and its labels lead exactly to its end.
pub fn with_right_lengths(bytes: &[u8], address: Address) -> Option<&[u8]> {
    let head = Head::read(bytes, address)?;
    let entry = bytes.get(..head.entry_bytes())?;
    (labels(entry).last()?.end() == HEAD_BYTES + head.changes_bytes as usize).then_some(entry)
}

/// The change or tick whose label is at `at`, if there is room for it. Nothing is checked.
pub fn change_at(bytes: &[u8], at: usize) -> Option<Stored<'_>> {
    let mut rest = Fields(bytes.get(at..)?);
    let key = rest.u64().ok()?;
    let len = rest.u32().ok()?;
    let checksummed = if len >= TICK { None } else { Some(rest.bytes(len as usize).ok()?) };
    Some(Stored { key, offset: at + LABEL_BYTES, checksummed })
}

/// What a record of this length, checksum included, takes up in an entry.
pub fn stored_bytes(checksummed_len: u32) -> u64 {
    LABEL_BYTES as u64 + u64::from(checksummed_len)
}

pub fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}

/// Leaves out the head's sector, which is never blank.
fn count_blank_sectors(entry: &[u8], address: Address) -> u32 {
    let in_first = SECTOR_BYTES - address.offset as usize % SECTOR_BYTES;
    let sectors = entry.get(in_first..).unwrap_or_default().chunks(SECTOR_BYTES);
    sectors.filter(|sector| is_blank(sector)).count() as u32
}
