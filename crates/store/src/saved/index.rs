//! Where in the log each record lies.

use std::io;

use super::entry::{self, Stored};
use super::error::Failure;
use super::locations::{Location, Locations};
use super::segment::Segment;
use crate::checksum::CHECKSUM_BYTES;

/// Copying this much costs about as much as a system call.
const MAX_GAP_BYTES: u64 = 4 << 10;

/// The records that have been committed and not deleted, and the segments that hold them.
#[derive(Clone, Debug, Default)]
pub struct Index {
    records: Locations,
    /// Oldest first.
    pub segments: Vec<Segment>,
    live_bytes: u64,
    /// The position after the last entry.
    pub end: u64,
}

/// A record that can be read without holding the index, even once its segment is removed.
#[derive(Clone, Debug)]
pub struct Located {
    pub key: u64,
    location: Location,
    segment: Segment,
}

impl Index {
    /// Makes the changes of the entry at `position`.
    pub fn apply(&mut self, position: u64, entry: &[u8]) {
        entry::changes(entry).for_each(|change| self.apply_one(position, change));
        self.end = position + entry.len() as u64;
    }

    /// Makes one change, whose offset counts from `position`.
    pub fn apply_one(&mut self, position: u64, change: Stored<'_>) {
        let old = match change.checksummed {
            Some(checksummed) => {
                let (position, len) = (position + change.offset as u64, checksummed.len() as u32);
                self.live_bytes += entry::stored_bytes(len);
                self.records.insert(change.key, Location { position, len })
            }
            None => self.records.remove(change.key),
        };
        self.live_bytes -= old.map_or(0, |old| entry::stored_bytes(old.len));
    }

    /// What the records would take up in a log that held nothing else.
    pub fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    /// Whether the bytes at `position` are still the record with this key.
    pub fn is_live(&self, key: u64, position: u64) -> bool {
        self.records.get(key).is_some_and(|location| { location.position } == position)
    }

    /// The record with the lowest key that is at least `key`.
    pub fn first_from(&self, key: u64) -> Option<Located> {
        self.all_from(key).next()
    }

    /// That one, and those after it.
    pub fn all_from(&self, key: u64) -> impl Iterator<Item = Located> {
        self.records.all_from(key).map(|(key, location)| {
            let later = self.segments.partition_point(|segment| segment.start <= location.position);
            Located { key, location, segment: self.segments[later - 1].clone() }
        })
    }
}

impl Located {
    pub fn position(&self) -> u64 {
        self.location.position
    }

    pub fn read(&self) -> Result<Vec<u8>, Failure> {
        let Location { position, len } = self.location;
        let mut bytes = self.segment.read(position, len as usize)?;
        let len = self.within(position, &bytes).ok_or_else(|| self.segment.damage(position))?.len();
        bytes.truncate(len);
        Ok(bytes)
    }

    /// Whether one read of both costs less than two.
    pub fn closely_follows(&self, earlier: &Self) -> bool {
        let gap = self.position().checked_sub(earlier.end());
        self.segment.start == earlier.segment.start && gap.is_some_and(|gap| gap <= MAX_GAP_BYTES)
    }

    /// All from this record to the end of a later one in the same segment.
    pub fn read_through(&self, last: &Self) -> io::Result<Vec<u8>> {
        self.segment.read(self.position(), (last.end() - self.position()) as usize)
    }

    /// Its value, if that is intact among the `bytes` from the position `start` on.
    pub fn within<'a>(&self, start: u64, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let own = bytes.get((self.position() - start) as usize..(self.end() - start) as usize)?;
        let stored = Stored { key: self.key, offset: 0, checksummed: Some(own) };
        (stored.seal() == Some(self.segment.seal())).then(|| &own[..own.len() - CHECKSUM_BYTES])
    }

    fn end(&self) -> u64 {
        self.position() + u64::from(self.location.len)
    }
}
