//! Saved packages: opaque records that are on disk before anyone is told so.
//!
//! The store is a [`log`] of commits in a row of files ([`segment`]), and an [`index`] in memory of
//! where each record lies. One thread commits whatever has queued up since its last sync as one
//! [`entry`], so the more writers there are, the more share each sync. In between, it gives space
//! back by moving the oldest file's live records to the end. It also writes [`twins`].
//! A start reads it all ([`replay`]).

mod disk;
mod entry;
mod error;
mod index;
mod locations;
mod log;
mod opening;
mod pause;
mod reader;
mod replay;
mod reserve;
mod salvage;
mod segment;
mod slots;
mod spares;
#[cfg(test)]
mod tests;
mod twins;
mod unstamped;
mod upgrade;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io};

use disk::Directory;
use entry::EntryBuilder;
use error::Failure;
pub use error::SavedError;
use log::Log;
use opening::{Opened, open_intact_log, open_or_salvage_log, os_directory, salvage_log};
pub use pause::Pause;
pub use reader::SavedReader;
use reserve::Reserve;
pub use salvage::{Salvaged, Spared};
use spares::Spares;
pub use twins::IsEnding;

/// A group stops taking writes at this size, so that a backlog is answered as it is worked off.
const GROUP_BYTES: usize = 1 << 20;
/// The least that one step of cleaning goes through: about a millisecond, if it is all live.
const CLEANING_BYTES: u64 = 128 << 10;
/// After a group, cleaning goes through this many times its size, so that it keeps up.
const CLEANED_PER_WRITTEN: u64 = 6;
/// How long cleaning rests after it has failed.
const CLEANING_PAUSE: Duration = Duration::from_secs(10);

/// How long an ending waits for its twin, so that others share that sync, and its room.
const TWIN_DELAY: Duration = Duration::from_millis(100);
/// How soon after a commit the note of the log's end is synced. Nobody waits for that.
const NOTE_DELAY: Duration = Duration::from_secs(1);
/// How often a store that takes no writes makes sure that its files are still its own.
const IDLE_CHECK_PERIOD: Duration = Duration::from_secs(5);

/// A record's key and bytes.
pub type Record = (u64, Vec<u8>);
/// A record's key, with its new bytes, or `None` to delete it.
pub type Change = (u64, Option<Vec<u8>>);

/// The saved records of one node. Dropping it finishes the queued writes.
#[derive(Debug)]
pub struct SavedStore {
    reader: SavedReader,
    spares: Vec<Record>,
    /// Bounded by the caller, who has a client waiting on each write.
    queue: Option<Sender<Write>>,
    writer: Option<JoinHandle<()>>,
    /// For the next write.
    reading: AtomicU64,
}

struct Write {
    changes: Vec<Change>,
    spares: Vec<Record>,
    most_spares: u64,
    is_ending: bool,
    reading: u64,
    done: Box<dyn FnOnce(Result<(), SavedError>) + Send>,
}

impl SavedStore {
    /// Opens or creates the store in the directory `path`.
    ///
    /// Every record is checked. A write that a crash cut short is dropped: nobody was told that it
    /// was saved. Any other loss, such as a bad sector, is [`SavedError::Damaged`].
    pub fn open(path: &Path) -> Result<Self, SavedError> {
        let open =
            || Self::start(Opened::Sound(open_intact_log(|| os_directory(path), path)?), drop);
        open().map_err(|failure| failure.at(path))
    }

    /// The same, but a damaged store is [salvaged](Self::salvage). If the disk has no room for that or takes
    /// no write, the intact records are read where they lie, and every write fails.
    ///
    /// `on_damage` runs before any file is changed. If records are found to be lost later, `on_loss` gets their
    /// keys, on the store's thread. The caller must then write each again, or delete it.
    ///
    /// The records that `is_ending` accepts are kept twice.
    pub fn open_or_salvage(
        path: &Path,
        (marks, is_ending): (&[Record], IsEnding),
        on_damage: impl FnMut(Option<Spared>),
        on_loss: impl Fn(Vec<u64>) + Send + 'static,
    ) -> Result<Self, SavedError> {
        let opened =
            open_or_salvage_log(|| os_directory(path), path, (marks, is_ending), on_damage);
        opened.and_then(|opened| Self::start(opened, on_loss)).map_err(|failure| failure.at(path))
    }

    /// Has the next [salvage](Self::open_or_salvage) take in the files which an earlier one could not read, if
    /// they can be read now. What has been deleted from them since then comes back.
    pub fn recall_unread(path: &Path) -> io::Result<()> {
        salvage::recall_unread(&*os_directory(path)?)
    }

    /// One of the files of the store in `path`, if there is one.
    pub fn some_file(path: &Path) -> io::Result<Option<PathBuf>> {
        let is_of_store = |file: &PathBuf| {
            file.extension().is_some_and(|extension| extension == "segment")
                || [log::NOTE_FILE, upgrade::TABLE_FILE].iter().any(|name| file.ends_with(name))
        };
        let mut files = match fs::read_dir(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            entries => entries?.map(|entry| entry.map(|entry| entry.path())),
        };
        files.find(|file| file.as_ref().map_or(true, is_of_store)).transpose()
    }

    fn start(
        mut opened: Opened,
        on_loss: impl Fn(Vec<u64>) + Send + 'static,
    ) -> Result<Self, Failure> {
        let (reader, kept) = match &opened {
            Opened::Sound(log) => (log.reader().clone(), Spares::read(log.directory())?),
            Opened::InPlace(reader, dir) => (reader.clone(), Spares::read(&**dir)?),
        };
        let spares = kept.records();
        let mut reserve = Reserve::default();
        if let Opened::Sound(log) = &mut opened {
            try_disk(log, &mut reserve);
        }
        let (queue, writes) = mpsc::channel();
        let writer = thread::Builder::new().name("saved".into()).spawn(move || match opened {
            Opened::Sound(log) => run_writer((log, reserve), kept, &writes, on_loss),
            Opened::InPlace(reader, dir) => refuse_writes(&reader, &*dir, kept, &writes),
        })?;
        Ok(Self { reader, spares, queue: Some(queue), writer: Some(writer), reading: 0.into() })
    }

    /// If the store in `path` is damaged, rewrites it with every record that is intact. That needs
    /// room for a second copy. Nothing else may be using it. It then has `marks` too.
    ///
    /// What was deleted after the first damage comes back. `on_damage` runs before any file is changed.
    pub fn salvage(
        path: &Path,
        marks: &[Record],
        on_damage: impl FnOnce(Option<Spared>),
    ) -> Result<Salvaged, SavedError> {
        salvage_log(|| os_directory(path), path, marks, on_damage)
            .map_err(|failure| failure.at(path))
    }

    /// A handle for reading the records.
    pub fn reader(&self) -> SavedReader {
        self.reader.clone()
    }

    /// The spares that it found when it was opened. Each may be older or newer than its record, and a key may have two.
    pub fn spares(&self) -> &[Record] {
        &self.spares
    }

    /// Has the next write bear a reading of its owner's clock, which is above 0. If only earlier writes are
    /// damaged, a salvage [gives it back](Spared).
    pub fn tick(&self, reading: u64) {
        self.reading.store(reading, Relaxed);
    }

    /// Makes `changes` together or not at all, after all earlier writes. Does not block.
    ///
    /// `done` runs on the store's thread, in the order of the writes: with `Ok` once the changes
    /// are synced, or with an error, which means that they left no trace unless it is
    /// [`SavedError::InDoubt`].
    pub fn write(
        &self,
        changes: Vec<Change>,
        done: impl FnOnce(Result<(), SavedError>) + Send + 'static,
    ) {
        self.write_or_spare(changes, Vec::new(), 0, done);
    }

    /// The same for a write that matters more than a full disk. It may use the reserve. If it fails even so,
    /// `spares` of about 100 bytes each are [kept aside](Self::spares) until their keys are next written.
    /// Unless it borrows, it succeeds only with room set aside for `most_spares` of them.
    pub fn write_or_spare(
        &self,
        changes: Vec<Change>,
        spares: Vec<Record>,
        most_spares: u64,
        done: impl FnOnce(Result<(), SavedError>) + Send + 'static,
    ) {
        let (reading, done) = (self.reading.swap(0, Relaxed), Box::new(done));
        self.send(Write { changes, spares, most_spares, is_ending: false, reading, done });
    }

    /// The same for a write that ends a record without deleting it. It may use a part of the reserve.
    pub fn write_ending(
        &self,
        changes: Vec<Change>,
        most_spares: u64,
        done: impl FnOnce(Result<(), SavedError>) + Send + 'static,
    ) {
        let (spares, reading, done) = (Vec::new(), self.reading.swap(0, Relaxed), Box::new(done));
        self.send(Write { changes, spares, most_spares, is_ending: true, reading, done });
    }

    fn send(&self, write: Write) {
        let queue = self.queue.as_ref().expect("only dropping takes the queue");
        queue.send(write).expect("the writer outlives the queue");
    }
}

impl Write {
    fn add_to(&self, draft: &mut EntryBuilder) {
        if draft.is_empty() && self.reading > 0 {
            draft.tick(self.reading);
        }
        self.changes.iter().for_each(|(key, record)| draft.push(*key, record.as_deref()));
    }
}

impl Drop for SavedStore {
    fn drop(&mut self) {
        self.queue = None;
        if let Some(writer) = self.writer.take() {
            // If it panicked, it has said so already.
            let _ = writer.join();
        }
    }
}

/// Takes turns between a group of writes and a step of cleaning, so that neither starves.
fn run_writer(
    (mut log, mut reserve): (Log, Reserve),
    mut spares: Spares,
    writes: &Receiver<Write>,
    on_loss: impl Fn(Vec<u64>),
) {
    let mut clean_from = Instant::now();
    let (mut written_bytes, gate) = (0, log.reader().gate.clone());
    let (mut sync_note_at, mut twins_at) = (None::<Instant>, None::<Instant>);
    loop {
        reserve.pin(spares.pinned_bytes());
        if sync_note_at.take_if(|at| *at <= Instant::now()).is_some() {
            // If the disk is failing, the next commit says so.
            _ = log.sync_note();
        }
        if twins_at.take_if(|at| *at <= Instant::now()).is_some() {
            twins_at =
                gate.pass(|| write_twins(&mut log, &reserve)).map(|pause| Instant::now() + pause);
            sync_note_at.get_or_insert_with(|| Instant::now() + NOTE_DELAY);
        }
        if log.wants_twins() {
            twins_at.get_or_insert_with(|| Instant::now() + TWIN_DELAY);
        }
        let is_cleaning = log.wants_cleaning() && clean_from <= Instant::now();
        let step_bytes = CLEANING_BYTES.max(written_bytes * CLEANED_PER_WRITTEN);
        let clean = |log: &mut Log| {
            let lost = log.clean(step_bytes)?;
            if !lost.is_empty() {
                on_loss(lost);
            }
            Ok(())
        };
        if is_cleaning && let Err(failure) = gate.pass(|| reserve.lend(&mut log, clean)) {
            let error = failure.at(log.reader().path());
            tracing::warn!(%error, "cannot give back the space of ended packages for now");
            clean_from = Instant::now() + CLEANING_PAUSE;
        }
        let first = match sync_note_at.into_iter().chain(twins_at).min() {
            _ if is_cleaning => writes.recv_timeout(Duration::ZERO),
            Some(at) => writes.recv_timeout(at.saturating_duration_since(Instant::now())),
            None => writes.recv_timeout(IDLE_CHECK_PERIOD),
        };
        written_bytes = match first {
            Ok(first) => {
                sync_note_at.get_or_insert_with(|| Instant::now() + NOTE_DELAY);
                gate.pass(|| commit_group(&mut log, &mut reserve, &mut spares, first, writes))
            }
            Err(RecvTimeoutError::Timeout) => {
                // The reader tells of a failure.
                if log.check_not_overwritten().is_ok() && log.reader().is_unwritable() {
                    try_disk(&mut log, &mut reserve);
                }
                0
            }
            Err(RecvTimeoutError::Disconnected) => break,
        };
    }
    gate.pass(|| write_twins(&mut log, &reserve));
}

/// Takes one step, and returns when the next is due. Twins get none of a full disk's room.
fn write_twins(log: &mut Log, reserve: &Reserve) -> Option<Duration> {
    let may_write = log.wants_twins() && !reserve.may_be_short(log);
    match may_write.then(|| log.write_twins(CLEANING_BYTES as usize)) {
        Some(Ok(is_all)) => (!is_all).then_some(Duration::ZERO),
        // If the disk is failing, the next commit says so.
        _ => log.wants_twins().then_some(NOTE_DELAY),
    }
}

/// Learns whether the disk takes writes. Wallets that choose nodes by their health would never ask for one.
fn try_disk(log: &mut Log, reserve: &mut Reserve) {
    let has_failed = log.reader().is_unwritable();
    let write = |log: &mut Log| {
        let written =
            log.write_note().and_then(|()| if has_failed { log.sync_note() } else { Ok(()) });
        written.map_err(Failure::Io)
    };
    let written = if reserve.may_be_short(log) { reserve.keep(log, write) } else { write(log) };
    log.reader().set_unwritable(written.is_err());
}

/// Stands in for the writer of a log that could not be salvaged. Climbs are still kept as spares.
fn refuse_writes(
    reader: &SavedReader,
    dir: &dyn Directory,
    mut spares: Spares,
    writes: &Receiver<Write>,
) {
    for write in writes {
        spares.keep(write.spares, dir);
        (write.done)(reader.check_writable().map_err(|failure| failure.at(reader.path())));
    }
}

/// Commits `first` with whatever else is waiting. Returns the size of the entry.
fn commit_group(
    log: &mut Log,
    reserve: &mut Reserve,
    spares: &mut Spares,
    first: Write,
    writes: &Receiver<Write>,
) -> u64 {
    let (mut draft, mut group) = (EntryBuilder::new(), Vec::new());
    let deletes = first.changes.iter().any(|(_, record)| record.is_none());
    let may_borrow = reserve.is_short() && (deletes || !first.spares.is_empty());
    if !first.spares.is_empty() {
        reserve.note_climb();
    }
    let others = writes.try_iter().take(if reserve.is_short() { 0 } else { usize::MAX });
    for write in [first].into_iter().chain(others) {
        write.add_to(&mut draft);
        reserve.expect_names(write.most_spares);
        group.push(write);
        if draft.size() >= GROUP_BYTES {
            break;
        }
    }
    let bytes = draft.size() as u64;
    let result = match may_borrow {
        true => reserve.lend(log, |log| log.commit(draft.clone())),
        false => reserve.keep(log, |log| log.commit(draft)),
    };
    let result = result.map_err(|failure| failure.at(log.reader().path()));
    log.reader().set_full(reserve.is_short());
    log.reader().set_unwritable(result.is_err() || reserve.is_short());
    let lacked_room = !may_borrow && reserve.is_short();
    for write in group {
        let mut result = result.clone();
        if lacked_room && write.is_ending {
            let mut draft = EntryBuilder::new();
            write.add_to(&mut draft);
            let lent = reserve.lend_to_ending(log, |log| log.commit(draft.clone()));
            result = lent.map_err(|failure| failure.at(log.reader().path()));
        }
        match result {
            Ok(()) => {
                write.changes.iter().for_each(|(key, _)| spares.forget(*key, log.directory()))
            }
            Err(_) => spares.keep(write.spares, log.directory()),
        }
        (write.done)(result);
    }
    bytes
}
