//! The writing end of the log: commits go on at one end, and old segments come off the other.

mod cleaning;

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::Path;
use std::sync::Arc;

use self::cleaning::Mending;
use super::disk::{DAMAGED, Directory, DiskFile};
use super::entry::{EntryBuilder, HEAD_BYTES};
use super::error::Failure;
use super::index::Index;
use super::reader::SavedReader;
use super::replay::replay;
use super::segment::Segment;
use super::twins::{IsEnding, NO_ENDINGS, Twins};
use crate::checksum::{CHECKSUM_BYTES, append_checksum, strip_checksum};
use crate::dir::is_shortage;

/// Holds the log's end as of the last acknowledgement. It is not synced with each commit, which
/// would double the wait, so after a power cut it may be a second behind. It is never ahead.
///
/// The format before this one had a file of this name too, so an older program refuses a newer
/// store, and does not take it for an empty one.
pub const NOTE_FILE: &str = "logged";
const NOTE_BYTES: usize = 8 + CHECKSUM_BYTES;
/// A segment is closed at this fraction of the live bytes, which keeps the open files few.
const SEGMENTS_PER_STORE: u64 = 32;
/// The least size of a closed segment, and the dead bytes that any store may have.
pub const SLACK_BYTES: u64 = if cfg!(test) { 32 << 10 } else { 4 << 20 };
/// A start reads each segment into memory whole.
const MAX_SEGMENT_BYTES: u64 = 64 << 20;

/// Records that are copied by the index go in entries of about this size.
const COPIED_PER_ENTRY: usize = 1 << 20;
/// This much of the log's end is read again before each commit. Padding alone never fills it.
const TAIL_BYTES: usize = 2 * HEAD_BYTES;

/// The open log.
#[derive(Debug)]
pub struct Log {
    dir: Box<dyn Directory>,
    note: Arc<dyn DiskFile>,
    reader: SavedReader,
    newest: Segment,
    /// Whether the newest segment's name, and a note that points into it, will outlast the power.
    is_newest_recorded: bool,
    /// Where the next entry goes.
    end: u64,
    /// What the newest segment holds just before `end`.
    tail: Vec<u8>,
    /// The position that the note was last given.
    noted_end: u64,
    /// From `end` to here the newest segment holds synced zeros, apart from `torn_bytes`.
    limit: u64,
    /// How much of a failed or torn entry may still lie at `end`.
    torn_bytes: u64,
    /// No live record lies before this position.
    cleaned_to: u64,
    /// Cleaning goes on until the [unstamped row](super::unstamped) at this position is gone.
    last_unstamped: u64,
    mending: Mending,
    twins: Box<Twins>,
}

impl Log {
    /// Makes an empty log in a directory that has none.
    pub fn create(dir: &dyn Directory) -> io::Result<()> {
        Segment::create(dir, 0, RandomState::new().hash_one(()))?;
        dir.sync()
    }

    /// Opens the log in `dir`, which messages call `path`, and checks all of it.
    pub fn open(
        dir: Box<dyn Directory>,
        path: &Path,
        is_ending: IsEnding,
    ) -> Result<Self, Failure> {
        let segments = Segment::open_all(&*dir)?;
        let newest = segments.last().cloned();
        let newest = newest.ok_or_else(|| Failure::Damaged("the log is missing".into()))?;
        // A process that was killed may have left an entry or a name only in the kernel's cache.
        // And files that were just copied into place may all be only there.
        match segments.iter().try_for_each(Segment::sync).and_then(|()| dir.sync()) {
            // Then no commit will succeed, and what was saved can still be offered.
            Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {}
            synced => synced?,
        }
        let note = open_note(&*dir)?;
        // A note that is missing, spoiled or unreadable proves nothing.
        let noted = read_note(&*note).unwrap_or_default();
        let acknowledged = noted_end(&noted, newest.secret).unwrap_or(0);
        let mut twins = Box::new(Twins::new(is_ending));
        let replayed = replay(segments, acknowledged, &mut twins)?;
        let mut log = Self {
            dir,
            note,
            tail: read_tail(&newest, replayed.end)?,
            noted_end: 0,
            limit: newest.limit()?,
            newest,
            is_newest_recorded: false,
            end: replayed.end,
            torn_bytes: replayed.torn_bytes,
            cleaned_to: replayed.index.segments[0].start,
            last_unstamped: replayed.last_unstamped,
            mending: Mending::default(),
            twins,
            reader: SavedReader::new(path, replayed.index),
        };
        log.note_end();
        Ok(log)
    }

    /// Copies the records of `index` to a new log at `start`, which is beyond all of its segments.
    pub fn rewrite(
        dir: Box<dyn Directory>,
        path: &Path,
        mut index: Index,
        start: u64,
        secret: Option<u64>,
    ) -> Result<Self, Failure> {
        let secret = secret.unwrap_or_else(|| RandomState::new().hash_one(()));
        let newest = Segment::create(&*dir, start, secret)?;
        index.segments.push(newest.clone());
        let mut log = Self {
            note: open_note(&*dir)?,
            tail: Vec::new(),
            noted_end: 0,
            dir,
            reader: SavedReader::new(path, index),
            limit: newest.limit()?,
            end: newest.first_entry(),
            newest,
            is_newest_recorded: false,
            torn_bytes: 0,
            cleaned_to: 0,
            last_unstamped: 0,
            mending: Mending::default(),
            // The next start gives them their twins.
            twins: Box::new(Twins::new(NO_ENDINGS)),
        };
        log.copy_records_before(start)?;
        Ok(log)
    }

    pub fn directory(&self) -> &dyn Directory {
        &*self.dir
    }

    pub fn reader(&self) -> &SavedReader {
        &self.reader
    }

    /// Makes and syncs the changes, or leaves no trace of them, or says that it is in doubt.
    pub fn commit(&mut self, draft: EntryBuilder) -> Result<(), Failure> {
        self.reader.check_writable()?;
        if matches!(self.mending, Mending::Copying) {
            // If that fails, a start would salvage this commit.
            _ = self.leave_oldest();
        }
        self.append(draft)
    }

    /// Whether some ending has yet to get its [twin](super::twins).
    pub fn wants_twins(&self) -> bool {
        self.twins.lone().next().is_some()
    }

    /// Writes about `max_bytes` of those twice. Returns whether that was all.
    pub fn write_twins(&mut self, max_bytes: usize) -> Result<bool, Failure> {
        let (mut copies, mut unread) = (self.twins.copies(), Vec::new());
        for key in self.twins.lone() {
            match self.reader.get(key) {
                Ok(Some(record)) => copies.push(key, &record),
                _ => unread.push(key),
            }
            if copies.size() >= max_bytes {
                break;
            }
        }
        unread.into_iter().for_each(|key| self.twins.forget(key));
        copies.finish().map_or(Ok(()), |draft| self.commit(draft))?;
        Ok(!self.wants_twins())
    }

    /// Syncs the note, so that the loss of any commit so far would be noticed.
    pub fn sync_note(&self) -> io::Result<()> {
        self.note.sync()
    }

    /// Fails for good if a copy has been written over the files. They keep their names then, and take writes
    /// as before. But an earlier copy lacks the last entry, and its note is behind.
    pub fn check_not_overwritten(&mut self) -> Result<(), Failure> {
        let lacks_tail = match self.newest.read(self.end - self.tail.len() as u64, self.tail.len())
        {
            Ok(bytes) => bytes != self.tail,
            Err(error) => error.kind() == io::ErrorKind::UnexpectedEof,
        };
        let noted = self.note.read(0, NOTE_BYTES).unwrap_or_default();
        match noted_end(&noted, self.newest.secret) {
            Some(end) if end < self.noted_end => {}
            _ if !lacks_tail => return Ok(()),
            // The note is ours and current, so this is ordinary damage.
            Some(_) => {
                self.reader.suspect(self.end - 1);
                self.tail.clear();
                return Ok(());
            }
            None => {}
        }
        let detail = "something has written over the files while the node ran".to_owned();
        self.reader.refuse_writes(detail.clone());
        Err(Failure::Damaged(detail))
    }

    fn append(&mut self, draft: EntryBuilder) -> Result<(), Failure> {
        self.check_not_overwritten()?;
        self.make_room(draft.size() as u64).map_err(Failure::Io)?;
        let entry = draft.finish(self.newest.address(self.end), self.cleaned_to);
        let written = self.newest.write(self.end, &entry);
        // A write that fails may have lacked only padding, or nothing.
        let lacks_some =
            || self.newest.read(self.end, entry.len()).is_ok_and(|written| written != entry);
        let is_whole = written.is_ok() || !lacks_some();
        let synced = written.and_then(|()| self.newest.sync());
        if let Err(error) = synced.and_then(|()| self.newest.check_named(&*self.dir)) {
            self.torn_bytes = entry.len() as u64;
            let may_return = self.erase_torn().is_err() && is_whole;
            return Err(if may_return { Failure::InDoubt(error) } else { Failure::Io(error) });
        }
        self.reader.index_mut().apply(self.end, &entry);
        self.twins.follow(self.newest.start, self.end, &entry);
        self.end += entry.len() as u64;
        self.tail = entry[entry.len().saturating_sub(TAIL_BYTES)..].to_vec();
        self.note_end();
        Ok(())
    }

    /// How much of its files the log has used.
    pub fn size_bytes(&self) -> u64 {
        self.end - self.reader.index().segments[0].start
    }

    fn copy_records_before(&mut self, position: u64) -> Result<(), Failure> {
        let (reader, mut copies) = (self.reader.clone(), EntryBuilder::new());
        for located in reader.locate_from(0).filter(|located| located.position() < position) {
            copies.push(located.key, Some(&reader.read(&located)?));
            if copies.size() >= COPIED_PER_ENTRY {
                self.append(std::mem::replace(&mut copies, EntryBuilder::new()))?;
            }
        }
        if !copies.is_empty() {
            self.append(copies)?;
        }
        self.cleaned_to = position;
        Ok(())
    }

    /// Makes sure of synced zeros for an entry, and for the blank head that will mark the end.
    fn make_room(&mut self, entry_bytes: u64) -> io::Result<()> {
        // A new segment would hide that, and leave a log that no start accepts.
        self.newest.check_named(&*self.dir)?;
        self.erase_torn()?;
        let wanted = |log: &Self| log.end + entry_bytes + HEAD_BYTES as u64;
        if wanted(self) > self.limit {
            let share = self.reader.index().live_bytes() / SEGMENTS_PER_STORE;
            let is_full =
                self.end - self.newest.start >= share.clamp(SLACK_BYTES, MAX_SEGMENT_BYTES);
            // A long segment is harmless, so the lack of a file descriptor must not fail a write.
            if is_full
                && self.is_newest_recorded
                && let Err(error) = self.start_segment()
            {
                tracing::warn!(%error, "cannot start a new file for saved packages");
            }
            self.limit = self.newest.grow(self.limit, wanted(self))?;
        }
        if !self.is_newest_recorded {
            self.dir.sync()?;
            self.write_note()?;
            self.note.sync()?;
            self.is_newest_recorded = true;
        }
        Ok(())
    }

    fn start_segment(&mut self) -> io::Result<()> {
        self.newest = Segment::create(&*self.dir, self.end, self.newest.secret)?;
        self.reader.index_mut().segments.push(self.newest.clone());
        self.end = self.newest.first_entry();
        self.tail.clear();
        self.limit = self.end + HEAD_BYTES as u64;
        self.is_newest_recorded = false;
        Ok(())
    }

    /// Keeps the next open from finding a failed entry. No other is written until this succeeds.
    fn erase_torn(&mut self) -> io::Result<()> {
        if self.torn_bytes > 0 {
            self.newest.erase(self.end..self.end + self.torn_bytes)?;
            self.torn_bytes = 0;
        }
        Ok(())
    }

    fn note_end(&mut self) {
        if let Err(error) = self.write_note() {
            tracing::warn!(%error, "cannot note the last write, so damage to it could go unseen");
        }
    }

    /// Writes the note as it should be. That also tries the disk, and changes no record.
    pub fn write_note(&mut self) -> io::Result<()> {
        let mut bytes = self.end.to_le_bytes().to_vec();
        append_checksum(&mut bytes, 0, self.newest.secret);
        self.note.write(0, &bytes).map(|()| self.noted_end = self.end)
    }
}

impl Drop for Log {
    /// The last chance to take back a commit that failed while the disk refused everything.
    fn drop(&mut self) {
        let _ = self.erase_torn();
        let _ = self.note.sync();
    }
}

/// The log can do without what a note has held, so one that will not open gives way to a new one.
fn open_note(dir: &dyn Directory) -> io::Result<Arc<dyn DiskFile>> {
    dir.open_with_retry(NOTE_FILE).or_else(|error| {
        if is_shortage(&error) || !dir.has(NOTE_FILE)? {
            return Err(error);
        }
        dir.set_aside(NOTE_FILE, DAMAGED).map_err(|_| error)?;
        dir.open(NOTE_FILE)
    })
}

fn read_tail(segment: &Segment, end: u64) -> io::Result<Vec<u8>> {
    let len = TAIL_BYTES.min((end - segment.start) as usize);
    segment.read(end - len as u64, len)
}

pub fn read_note(note: &dyn DiskFile) -> io::Result<Vec<u8>> {
    note.read(0, note.size()?.min(NOTE_BYTES as u64) as usize)
}

/// The position in a note, if that is intact and of the store with this secret.
pub fn noted_end(note: &[u8], secret: u64) -> Option<u64> {
    strip_checksum(note, secret)?.0.try_into().ok().map(u64::from_le_bytes)
}
