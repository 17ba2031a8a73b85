//! A short log in front of the [`Table`], so that a write is one page and one sync.
//!
//! A commit of the table rewrites about ten scattered pages, however little it changes. So commits
//! go to the log until it is full, and then all of them go to the table as one. The file is made at
//! its full length, which spares each sync a change of size, and is used again from the start.
//!
//! Each entry is sealed for its offset and for the table's commit that it follows. The commit that
//! takes the entries over thereby voids them, in the same instant.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::backend::holds;
use super::table::{Table, classify};
use super::{Change, Record, SavedError};
use crate::dir::{create_dir, sync_dir};
use crate::seal::{SEAL_BYTES, seal, unseal};

const LOG_FILE: &str = "packages.log";
/// How far the log had come at the last acknowledgement. Like the table's note, it is not synced.
const NOTE_FILE: &str = "logged";
/// About 700 payments, which the table takes over in a few milliseconds.
const LOG_BYTES: usize = 256 << 10;
/// A deletion is small here and as dear as a record there. Without a limit of their own, 20,000 would
/// fit, and a rescue would wait a second for the table to take them over.
const MAX_DELETIONS: usize = 256;
/// A sealed number: the file starts with its secret, and each entry with its length.
const HEAD_BYTES: usize = 8 + SEAL_BYTES;
/// In place of a record's length.
const DELETED: u32 = u32::MAX;

/// The table, and the commits that it has yet to take over.
pub struct LoggedTable {
    path: PathBuf,
    table: Table,
    file: Arc<dyn StorageBackend>,
    note: File,
    /// Part of every seal. Old entries hold bytes that strangers chose, which must not pass for new.
    secret: u64,
    logged: Vec<Change>,
    /// How many of those are deletions.
    deletions: usize,
    end: usize,
    /// How much of a failed entry may still lie at `end`.
    failed_bytes: usize,
    /// False once the table has failed a commit, which might yet be found on the disk after a crash
    /// and would void any later entry.
    may_append: bool,
}

impl LoggedTable {
    /// Opens or creates the files in the directory `path`, and reads every record.
    pub fn open(path: &Path) -> Result<(Self, Vec<Record>), SavedError> {
        let open_file = || -> Result<_, redb::Error> {
            if !Table::exists(path)? && !path.join(NOTE_FILE).try_exists()? {
                create(path)?;
            }
            Ok(FileBackend::new(File::options().read(true).write(true).open(path.join(LOG_FILE))?))
        };
        let file = Arc::new(open_file().map_err(|error| classify(path, error))?);
        Self::open_on(path, Table::open(path)?, file)
    }

    /// As [`open`](Self::open), with a table that is open already and `file` in place of the log.
    fn open_on(
        path: &Path,
        (table, records): (Table, Vec<Record>),
        file: Arc<dyn StorageBackend>,
    ) -> Result<(Self, Vec<Record>), SavedError> {
        let open = || -> Result<_, redb::Error> {
            let mut bytes = vec![0; LOG_BYTES];
            file.read(0, &mut bytes).map_err(redb::StorageError::from)?;
            // A process that was killed may have left an entry that is only in the kernel's cache.
            file.sync_data().map_err(redb::StorageError::from)?;
            let secret =
                read_head(&bytes, 0).ok_or_else(|| damage("its head fails its checksum"))?;
            let mut options = File::options();
            let note = options.read(true).write(true).create(true).open(path.join(NOTE_FILE))?;
            let mut log = Self {
                path: path.to_owned(),
                table,
                file,
                note,
                secret,
                logged: Vec::new(),
                deletions: 0,
                end: HEAD_BYTES,
                failed_bytes: 0,
                may_append: true,
            };
            log.replay(&bytes)?;
            log.acknowledge()?;
            // The process that named these files may have been killed before it synced the names.
            sync_dir(&log.path)?;
            Ok(log)
        };
        let log = open().map_err(|error| classify(path, error))?;
        let records = merge(records, &log.logged);
        Ok((log, records))
    }

    /// Makes and syncs `changes`, or leaves no trace of them, or says that it is in doubt.
    pub fn commit(&mut self, changes: Vec<Change>) -> Result<(), SavedError> {
        let deletions = self.deletions + count_deletions(&changes);
        let may_append = self.may_append && deletions <= MAX_DELETIONS;
        if let Some(entry) = self.encode(&changes).filter(|_| may_append) {
            self.append(&entry)?;
            self.logged.extend(changes);
            self.deletions = deletions;
        } else {
            self.may_append = false;
            self.table.commit(self.logged.iter().chain(&changes))?;
            self.logged.clear();
            self.deletions = 0;
            (self.end, self.failed_bytes, self.may_append) = (HEAD_BYTES, 0, true);
        }
        if let Err(error) = self.acknowledge() {
            tracing::warn!(%error, "cannot note the last write, so damage to it could go unseen");
        }
        Ok(())
    }

    /// The next entry, if there is room for it.
    fn encode(&self, changes: &[Change]) -> Option<Vec<u8>> {
        let size = |(_, bytes): &Change| 8 + 4 + bytes.as_ref().map_or(0, Vec::len);
        let len = changes.iter().map(size).sum::<usize>() + SEAL_BYTES;
        if self.end + HEAD_BYTES + len > LOG_BYTES {
            return None;
        }
        let mut entry = Vec::with_capacity(HEAD_BYTES + len);
        entry.extend((len as u64).to_le_bytes());
        seal(&mut entry, 0, self.place(self.end));
        for (key, bytes) in changes {
            entry.extend(key.to_le_bytes());
            entry.extend(bytes.as_ref().map_or(DELETED, |bytes| bytes.len() as u32).to_le_bytes());
            entry.extend_from_slice(bytes.as_deref().unwrap_or_default());
        }
        seal(&mut entry, HEAD_BYTES, self.place(self.end + HEAD_BYTES));
        Some(entry)
    }

    fn append(&mut self, entry: &[u8]) -> Result<(), SavedError> {
        self.erase_failed();
        if let Err(error) = self.write_at_end(entry) {
            self.failed_bytes = self.failed_bytes.max(entry.len());
            self.erase_failed();
            let error = redb::StorageError::from(error);
            if self.failed_bytes > 0 && holds(&*self.file, self.end as u64, entry) != Some(false) {
                let (path, detail) = (self.path.clone(), error.to_string());
                return Err(SavedError::InDoubt { path, detail });
            }
            return Err(classify(&self.path, error.into()));
        }
        (self.end, self.failed_bytes) = (self.end + entry.len(), 0);
        Ok(())
    }

    /// Keeps the next open from finding a failed entry. Its head is not enough, since a torn entry
    /// of the same length would supply another. If this fails too, it is tried again later.
    fn erase_failed(&mut self) {
        if self.failed_bytes > 0 && self.write_at_end(&vec![0; self.failed_bytes]).is_ok() {
            self.failed_bytes = 0;
        }
    }

    fn write_at_end(&self, bytes: &[u8]) -> Result<(), BackendError> {
        self.file.write(self.end as u64, bytes)?;
        self.file.sync_data()
    }

    /// Reads up to the first entry that fails its checksum. That is a torn write, unless it was
    /// acknowledged or another follows it: only one is ever under way.
    fn replay(&mut self, bytes: &[u8]) -> Result<(), redb::Error> {
        while let Some(body) = self.body_at(bytes, self.end) {
            self.logged.extend(decode(body).ok_or_else(|| damage("an entry does not decode"))?);
            self.end += HEAD_BYTES + body.len() + SEAL_BYTES;
        }
        self.deletions = count_deletions(&self.logged);
        let mut sealed = [0; 16 + SEAL_BYTES];
        self.note.read_at(&mut sealed, 0)?;
        let is_behind = unseal(&sealed, 0).is_some_and(|(noted, _)| *noted > *self.position());
        let is_head = |offset| read_head(&bytes[offset..], self.place(offset)).is_some();
        if is_behind || (self.end + 1..LOG_BYTES).any(is_head) {
            return Err(damage("a write that was acknowledged is not intact"));
        }
        Ok(())
    }

    fn body_at<'a>(&self, bytes: &'a [u8], offset: usize) -> Option<&'a [u8]> {
        let len = read_head(&bytes[offset..], self.place(offset))?;
        let sealed = bytes[offset + HEAD_BYTES..].get(..len as usize)?;
        unseal(sealed, self.place(offset + HEAD_BYTES)).map(|(body, _)| body)
    }

    fn acknowledge(&self) -> io::Result<()> {
        let mut bytes = self.position();
        seal(&mut bytes, 0, 0);
        self.note.write_all_at(&bytes, 0)
    }

    /// Bytes that sort higher after every commit.
    fn position(&self) -> Vec<u8> {
        [self.table.commits(), self.end as u64].map(u64::to_be_bytes).concat()
    }

    fn place(&self, offset: usize) -> u64 {
        let place = [self.table.commits(), offset as u64].map(u64::to_le_bytes);
        xxh3_64_with_seed(place.as_flattened(), self.secret)
    }
}

impl Drop for LoggedTable {
    fn drop(&mut self) {
        self.erase_failed();
    }
}

/// Makes the log before the table, so that a table without one has lost it.
fn create(path: &Path) -> io::Result<()> {
    create_dir(path)?;
    let mut bytes = RandomState::new().hash_one(()).to_le_bytes().to_vec();
    seal(&mut bytes, 0, 0);
    bytes.resize(LOG_BYTES, 0);
    let draft = path.join("log.new");
    let mut file = File::create(&draft)?;
    // One large write would be cached as one large page, which each sync must then look through.
    bytes.chunks(4_096).try_for_each(|page| file.write_all(page))?;
    file.sync_all()?;
    fs::rename(draft, path.join(LOG_FILE))?;
    sync_dir(path)
}

fn read_head(bytes: &[u8], place: u64) -> Option<u64> {
    let (number, _) = unseal(bytes.get(..HEAD_BYTES)?, place)?;
    number.try_into().ok().map(u64::from_le_bytes)
}

fn decode(mut body: &[u8]) -> Option<Vec<Change>> {
    let mut changes = Vec::new();
    while !body.is_empty() {
        let key = u64::from_le_bytes(body.split_off(..8)?.try_into().ok()?);
        changes.push(match u32::from_le_bytes(body.split_off(..4)?.try_into().ok()?) {
            DELETED => (key, None),
            len => (key, Some(body.split_off(..len as usize)?.to_vec())),
        });
    }
    Some(changes)
}

fn count_deletions(changes: &[Change]) -> usize {
    changes.iter().filter(|(_, bytes)| bytes.is_none()).count()
}

/// The table's records, which are in key order, after `changes`.
fn merge(mut records: Vec<Record>, changes: &[Change]) -> Vec<Record> {
    let last: BTreeMap<_, _> = changes.iter().map(|(key, bytes)| (*key, bytes)).collect();
    records.retain(|(key, _)| !last.contains_key(key));
    records.extend(last.into_iter().filter_map(|(key, bytes)| Some((key, bytes.clone()?))));
    records.sort_by_key(|(key, _)| *key);
    records
}

fn damage(detail: &str) -> redb::Error {
    redb::Error::Corrupted(format!("{LOG_FILE}: {detail}"))
}

#[cfg(test)]
mod tests;
