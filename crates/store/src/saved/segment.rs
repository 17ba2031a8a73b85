//! One file of the log.
//!
//! A *position* counts the bytes that the log has ever held. A segment is named by the position of
//! its first byte, which is where the entries of the segment before it end.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use ferro_chain::hashing::sha256;

use super::disk::{Directory, DiskFile, read_sectors};
use super::entry::{self, Address, Found, HEAD_BYTES, Head};
use super::error::Failure;
use crate::checksum::{CHECKSUM_BYTES, append_checksum, strip_checksum};

/// A file is made under this name, so that one with a segment's name is always complete.
const DRAFT_FILE: &str = "segment.new";
/// A file grows by this much at a time, so that few syncs have a change of size to wait for.
pub const GROWTH_BYTES: u64 = 256 << 10;
/// Starts a file. It is followed by the store's secret and a checksum.
const FORMAT: &[u8; 16] = b"ferro saved 3\n\0\0";
/// The format before it, whose records have no seal. Such a file is read, and then cleaned away.
const UNSEALED_FORMAT: &[u8; 16] = b"ferro saved 2\n\0\0";
const _: () = assert!(FORMAT.len() + 8 + CHECKSUM_BYTES == HEAD_BYTES);

/// An open segment. Clones share the file.
#[derive(Clone, Debug)]
pub struct Segment {
    pub start: u64,
    /// The same in every segment of a store.
    pub secret: u64,
    pub is_sealed: bool,
    file: Arc<dyn DiskFile>,
}

impl Segment {
    /// Makes an empty segment. Its name is not synced.
    pub fn create(dir: &dyn Directory, start: u64, secret: u64) -> io::Result<Self> {
        dir.remove(DRAFT_FILE)?;
        let segment = Self { start, secret, is_sealed: true, file: dir.open(DRAFT_FILE)? };
        let mut header = [FORMAT.as_slice(), &secret.to_le_bytes()].concat();
        append_checksum(&mut header, 0, start);
        segment.write(start, &header)?;
        segment.erase(segment.first_entry()..segment.first_entry() + HEAD_BYTES as u64)?;
        dir.rename(DRAFT_FILE, &segment.name())?;
        Ok(segment)
    }

    /// Opens every segment in `dir`, oldest first.
    pub fn open_all(dir: &dyn Directory) -> Result<Vec<Self>, Failure> {
        let checked = |(segment, is_sound): (Self, io::Result<bool>)| match is_sound? {
            true => Ok(segment),
            false => Err(Failure::Damaged(format!("{} has a bad header", segment.name()))),
        };
        let open = |start| checked(Self::unchecked(start, dir.open(&name_of(start))?)?);
        Self::starts(dir)?.into_iter().map(open).collect()
    }

    /// The segment in `file`, and whether its header is sound. If not, what that says may be wrong.
    pub fn unchecked(start: u64, file: Arc<dyn DiskFile>) -> io::Result<(Self, io::Result<bool>)> {
        let header = file.read(0, HEAD_BYTES);
        let starts_with = |format| header.as_ref().is_ok_and(|header| header.starts_with(format));
        let secret = header.as_ref().ok().and_then(|header| header[FORMAT.len()..].first_chunk());
        let secret = secret.copied().map_or(0, u64::from_le_bytes);
        let is_sealed = starts_with(FORMAT);
        let is_known = is_sealed || starts_with(UNSEALED_FORMAT);
        let is_sound = header.map(|header| strip_checksum(&header, start).is_some());
        if !is_known && matches!(is_sound, Ok(true)) {
            let name = name_of(start);
            return Err(io::Error::other(format!("{name} has the format of a later release")));
        }
        Ok((Self { start, secret, is_sealed, file }, is_sound))
    }

    /// Removes every segment in `dir`.
    pub fn remove_all(dir: &dyn Directory) -> io::Result<()> {
        Self::starts(dir)?.into_iter().try_for_each(|start| dir.remove(&name_of(start)))?;
        dir.sync()
    }

    pub fn starts(dir: &dyn Directory) -> io::Result<Vec<u64>> {
        let start_of = |name: &String| {
            let start = u64::from_str_radix(name.strip_suffix(".segment")?, 16).ok();
            start.filter(|start| name_of(*start) == *name)
        };
        let mut starts = Vec::from_iter(dir.names()?.iter().filter_map(start_of));
        starts.sort_unstable();
        Ok(starts)
    }

    pub fn name(&self) -> String {
        name_of(self.start)
    }

    pub fn first_entry(&self) -> u64 {
        self.start + HEAD_BYTES as u64
    }

    /// The position at which the file ends.
    pub fn limit(&self) -> io::Result<u64> {
        Ok(self.start + self.file.size()?)
    }

    pub fn address(&self, position: u64) -> Address {
        let (offset, seed) = (position - self.start, self.secret.wrapping_add(position));
        Address { offset, seed, seal: self.seal() }
    }

    /// Stands for the secret, and does not give it away.
    pub fn fingerprint(&self) -> u64 {
        let hash = sha256(&[&self.secret.to_le_bytes()]);
        u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
    }

    pub fn seal(&self) -> u64 {
        if self.is_sealed { self.secret } else { 0 }
    }

    pub fn read(&self, position: u64, len: usize) -> io::Result<Vec<u8>> {
        self.file.read(position - self.start, len).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => error,
            kind => io::Error::new(kind, format!("{} cannot be read: {error}", self.name())),
        })
    }

    /// [Whatever can be read](read_sectors) up to the position `limit`.
    pub fn read_sectors(&self, limit: u64) -> (Vec<u8>, usize) {
        read_sectors(&*self.file, (limit - self.start) as usize)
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

    /// Writes to a file that has been deleted or moved succeed, and are lost.
    pub fn check_named(&self, dir: &dyn Directory) -> io::Result<()> {
        match dir.has_lost(&self.name(), &*self.file) {
            true => Err(io::Error::other(
                "its files have been deleted or moved. Back the node up, restart it, and restore",
            )),
            false => Ok(()),
        }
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

pub fn name_of(start: u64) -> String {
    format!("{start:016x}.segment")
}
