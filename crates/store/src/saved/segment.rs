//! One file of the log.
//!
//! A *position* counts the bytes that the log has ever held. A segment is named by the position of
//! its first byte, which is where the entries of the segment before it end.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::disk::{Directory, DiskFile};
use super::entry::{self, Address, Found, HEAD_BYTES, Head};
use super::error::Failure;
use crate::checksum::{CHECKSUM_BYTES, append_checksum, strip_checksum};

/// A file is made under this name, so that one with a segment's name is always complete.
const DRAFT_FILE: &str = "segment.new";
/// A file grows by this much at a time, so that few syncs have a change of size to wait for.
const GROWTH_BYTES: u64 = 256 << 10;
/// Starts a file. It is followed by the store's secret and a checksum.
const FORMAT: &[u8; 16] = b"ferro saved 2\n\0\0";
const _: () = assert!(FORMAT.len() + 8 + CHECKSUM_BYTES == HEAD_BYTES);

/// An open segment. Clones share the file.
#[derive(Clone, Debug)]
pub struct Segment {
    pub start: u64,
    /// The same in every segment of a store.
    pub secret: u64,
    file: Arc<dyn DiskFile>,
}

impl Segment {
    /// Makes an empty segment. Its name is not synced.
    pub fn create(dir: &dyn Directory, start: u64, secret: u64) -> io::Result<Self> {
        dir.remove(DRAFT_FILE)?;
        let segment = Self { start, secret, file: dir.open(DRAFT_FILE)? };
        let mut header = [FORMAT.as_slice(), &secret.to_le_bytes()].concat();
        append_checksum(&mut header, 0, start);
        segment.write(start, &header)?;
        segment.erase(segment.first_entry()..segment.first_entry() + HEAD_BYTES as u64)?;
        dir.rename(DRAFT_FILE, &segment.name())?;
        Ok(segment)
    }

    /// Opens every segment in `dir`, oldest first.
    pub fn open_all(dir: &dyn Directory) -> Result<Vec<Self>, Failure> {
        let mut names = dir.names()?;
        names.sort();
        let start_of = |name: &str| u64::from_str_radix(name.strip_suffix(".segment")?, 16).ok();
        let open = |name: &str, start| {
            let file = dir.open(name)?;
            let header = file.read(0, HEAD_BYTES)?;
            let secret = strip_checksum(&header, start)
                .and_then(|(header, _)| header.strip_prefix(FORMAT)?.try_into().ok())
                .ok_or_else(|| Failure::Damaged(format!("{name} has a bad header")))?;
            Ok(Self { start, secret: u64::from_le_bytes(secret), file })
        };
        names.iter().filter_map(|name| Some(open(name, start_of(name)?))).collect()
    }

    pub fn name(&self) -> String {
        format!("{:016x}.segment", self.start)
    }

    pub fn first_entry(&self) -> u64 {
        self.start + HEAD_BYTES as u64
    }

    /// The position at which the file ends.
    pub fn limit(&self) -> io::Result<u64> {
        Ok(self.start + self.file.size()?)
    }

    pub fn address(&self, position: u64) -> Address {
        Address { offset: position - self.start, seed: self.secret.wrapping_add(position) }
    }

    pub fn read(&self, position: u64, len: usize) -> io::Result<Vec<u8>> {
        self.file.read(position - self.start, len)
    }

    /// Reads an entry that was committed.
    pub fn read_entry(&self, position: u64) -> Result<Vec<u8>, Failure> {
        let address = self.address(position);
        let head = Head::read(&self.read(position, HEAD_BYTES)?, address);
        let bytes = self.read(position, head.map_or(0, |head| head.entry_bytes()))?;
        match entry::find(&bytes, address) {
            Found::Entry(..) => Ok(bytes),
            Found::End | Found::Damage => Err(self.damage(position)),
        }
    }

    pub fn write(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write(position - self.start, bytes)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    /// Lengthens the file from `limit` to at least `wanted` with synced zeros. Returns its new limit.
    pub fn grow(&self, limit: u64, wanted: u64) -> io::Result<u64> {
        let grown = self.start + (wanted - self.start).next_multiple_of(GROWTH_BYTES);
        self.erase(limit..grown).map(|()| grown)
    }

    /// Fills `range` with zeros, and syncs.
    pub fn erase(&self, range: Range<u64>) -> io::Result<()> {
        // One large write would be cached as one large page, which each sync must then look through.
        const PAGE: [u8; 4_096] = [0; _];
        for position in range.clone().step_by(PAGE.len()) {
            self.write(position, &PAGE[..PAGE.len().min((range.end - position) as usize)])?;
        }
        self.sync()
    }

    pub fn damage(&self, position: u64) -> Failure {
        let (name, offset) = (self.name(), position - self.start);
        Failure::Damaged(format!("the write at byte {offset} of {name} is not intact"))
    }
}
