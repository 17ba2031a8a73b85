//! Reading and appending checksummed bytes.

use std::cell::Cell;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use ferro_chain::{DecodeError, Fields};

use crate::checksum::{append_checksum, strip_checksum};
use crate::waiting::timed;

/// How much is gathered for one write. Small enough to stay in the processor's cache.
const WRITE_BYTES: usize = 256 << 10;
/// How much is written between syncs. A whole block flushed at once would fill the disk's queue, and
/// a saved package's sync would wait behind it.
const SYNC_BYTES: u64 = 1 << 20;
/// A read that fails is tried again after each of these. Some errors pass, and the node cannot do without a coin.
const READ_PAUSES_MS: [u64; 3] = [1, 10, 100];

thread_local! {
    static PAUSES_MS: Cell<&'static [u64]> = const { Cell::new(&READ_PAUSES_MS) };
}

/// Why the store could not go on.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Io(io::Error),
    #[error("{0}")]
    Damaged(&'static str),
    /// A bad sector, or a disk that is away for now.
    #[error("a file cannot be read: {0}")]
    Unreadable(io::Error),
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::UnexpectedEof => Self::Damaged("a file is cut short"),
            _ => Self::Io(error),
        }
    }
}

/// The bytes passed a checksum, so any that are missing are damage.
impl From<DecodeError> for Fault {
    fn from(_: DecodeError) -> Self {
        Self::Damaged("a record is too short")
    }
}

/// What was checksummed for `place`.
pub fn checked<'a>(
    checksummed: &'a [u8],
    place: u64,
    damage: &'static str,
) -> Result<Fields<'a>, Fault> {
    strip_checksum(checksummed, place).map(|(bytes, _)| Fields(bytes)).ok_or(Fault::Damaged(damage))
}

/// Appends a number under 2³² as Bitcoin's CompactSize.
#[inline]
pub fn append_count(out: &mut Vec<u8>, count: usize) {
    match count {
        ..0xfd => out.push(count as u8),
        0xfd..=0xffff => out.extend([0xfd].into_iter().chain((count as u16).to_le_bytes())),
        _ => out.extend([0xfe].into_iter().chain((count as u32).to_le_bytes())),
    }
}

/// Appends `bytes` behind their length, as Bitcoin encodes a script.
#[inline]
pub fn append_sized(out: &mut Vec<u8>, bytes: &[u8]) {
    append_count(out, bytes.len());
    out.extend_from_slice(bytes);
}

/// Fills `bytes` from `offset` on.
pub fn read_at(file: &File, bytes: &mut [u8], offset: u64) -> Result<(), Fault> {
    let mut pauses = PAUSES_MS.get().iter().copied();
    loop {
        let read = timed(|| may_fail_to_read().and_then(|()| file.read_exact_at(bytes, offset)));
        match (read.map_err(Fault::from), pauses.next()) {
            (Err(Fault::Io(_)), Some(ms)) => thread::sleep(Duration::from_millis(ms)),
            (Err(Fault::Io(error)), None) => return Err(Fault::Unreadable(error)),
            (read, _) => return read,
        }
    }
}

/// Runs `reads`, and tries none of them again.
pub fn without_retries<T>(reads: impl FnOnce() -> T) -> T {
    let pauses_ms = PAUSES_MS.replace(&[]);
    let outcome = reads();
    PAUSES_MS.set(pauses_ms);
    outcome
}

/// Checks that the disk gives back the first `len` bytes, whatever they are.
pub fn read_through(file: &File, len: u64) -> Result<(), Fault> {
    read_each(file, len, |_, _| Ok(()))
}

/// Gives `take` the first `len` bytes in parts, each with its offset.
pub fn read_each(
    file: &File,
    len: u64,
    mut take: impl FnMut(&[u8], u64) -> Result<(), Fault>,
) -> Result<(), Fault> {
    let mut bytes = vec![0; WRITE_BYTES];
    (0..len).step_by(WRITE_BYTES).try_for_each(|offset| {
        let part = &mut bytes[..(len - offset).min(WRITE_BYTES as u64) as usize];
        read_at(file, part, offset).and_then(|()| take(part, offset))
    })
}

/// Opens a file to read, which a read-only disk allows, and creates it if there is none.
pub fn open_to_read(path: &Path) -> io::Result<File> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => open_or_create(path),
        file => file,
    }
}

/// Has the kernel read no more of `file` than is asked for. Coins are looked up at random, and where the page cache is
/// short, what it reads ahead of one pushes out the pages of others. Whoever reads on in order must ask for much at once.
pub fn without_read_ahead(file: File) -> File {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
    file
}

/// Opens a file that must be there, to write.
pub fn open_to_write(path: &Path) -> io::Result<File> {
    File::options().write(true).open(path)
}

/// Opens a file to read and write, and creates it if need be.
pub fn open_or_create(path: &Path) -> io::Result<File> {
    may_fail()?;
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

/// Creates an empty file to read and write. One of that name is replaced, and stays whole for its readers.
pub fn create(path: &Path) -> io::Result<File> {
    _ = fs::remove_file(path);
    let file = open_or_create(path)?;
    truncate(&file, 0)?;
    Ok(file)
}

pub fn remove(path: &Path) -> io::Result<()> {
    may_fail()?;
    fs::remove_file(path)
}

/// Cuts off whatever follows the first `len` bytes, which must be there.
pub fn truncate(file: &File, len: u64) -> io::Result<()> {
    may_fail()?;
    match file.metadata()?.len() {
        actual if actual < len => Err(ErrorKind::UnexpectedEof.into()),
        actual if actual > len => file.set_len(len),
        _ => Ok(()),
    }
}

pub fn sync(file: &File) -> io::Result<()> {
    may_fail()?;
    file.sync_data()
}

/// Writes a file from some offset on.
pub struct Appender<'a> {
    file: &'a File,
    buffer: Vec<u8>,
    /// Where the buffer goes.
    written: u64,
    synced: u64,
}

impl<'a> Appender<'a> {
    pub fn new(file: &'a File, offset: u64) -> Self {
        Self { file, buffer: Vec::new(), written: offset, synced: offset }
    }

    /// Where the next byte goes.
    pub fn offset(&self) -> u64 {
        self.written + self.buffer.len() as u64
    }

    /// Appends `bytes` with no checksum.
    pub fn raw(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// Appends what `fill` adds to a buffer, checksummed for `place`, and returns the checksum.
    pub fn append_checksummed(
        &mut self,
        place: u64,
        fill: impl FnOnce(&mut Vec<u8>),
    ) -> io::Result<u64> {
        let from = self.buffer.len();
        fill(&mut self.buffer);
        let checksum = append_checksum(&mut self.buffer, from, place);
        if self.buffer.len() >= WRITE_BYTES {
            self.write()?;
            if self.written - self.synced >= SYNC_BYTES {
                sync(self.file)?;
                self.synced = self.written;
            }
        }
        Ok(checksum)
    }

    /// Syncs what was appended, and returns where it ends.
    pub fn finish(mut self) -> io::Result<u64> {
        if self.offset() > self.synced {
            self.write()?;
            sync(self.file)?;
        }
        Ok(self.written)
    }

    /// The same, after writing `head` at the start of the file, where room was left for it.
    pub fn finish_with_head(mut self, head: &[u8]) -> io::Result<u64> {
        self.write()?;
        may_fail()?;
        self.file.write_all_at(head, 0)?;
        sync(self.file)?;
        Ok(self.written)
    }

    fn write(&mut self) -> io::Result<()> {
        may_fail()?;
        self.file.write_all_at(&self.buffer, self.written)?;
        self.written = self.offset();
        self.buffer.clear();
        Ok(())
    }
}

/// Where tests make the disk fail.
fn may_fail() -> io::Result<()> {
    #[cfg(test)]
    super::tests::next_disk_operation()?;
    Ok(())
}

fn may_fail_to_read() -> io::Result<()> {
    #[cfg(test)]
    super::tests::next_read()?;
    Ok(())
}
