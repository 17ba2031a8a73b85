//! The records in redb, and the checks that tell damage from a torn write.
//!
//! redb survives a crash by falling back to the commit before one that fails its checksums. It
//! would do the same, silently, if the last commit was complete and was damaged later. So each
//! commit is numbered, and once it is synced its number goes into a second file, before any client
//! hears of it. A database that is behind that file has lost something.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use redb::backends::FileBackend;
use redb::{Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};

use super::backend::Backend;
use super::{Change, Record, SavedError};
use crate::dir::{create_dir, sync_dir};
use crate::seal::{SEAL_BYTES, seal, unseal};

const DATABASE_FILE: &str = "packages.redb";
const ACKNOWLEDGED_FILE: &str = "acknowledged";

/// Sealed records, and the sealed [`Summary`] under the key `None`.
const RECORDS: TableDefinition<Option<u64>, &[u8]> = TableDefinition::new("records");
/// Records are read once, at the start, so the cache need only hold the pages being changed.
const CACHE_BYTES: usize = 4 << 20;

/// The open database.
pub struct Table {
    path: PathBuf,
    backend: Backend,
    /// `None` after a failure: redb must be opened again before it will write.
    database: Option<Database>,
    acknowledged: File,
    summary: Summary,
}

/// Written with every commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Summary {
    commits: u64,
    /// The sum of the records' checksums. redb does not check a page that it reads in order to
    /// rewrite it, so its own checksums can come to cover a lost record.
    digest: u64,
}

impl Table {
    /// Opens or creates the database in the directory `path`, and reads every record.
    pub fn open(path: &Path) -> Result<(Self, Vec<Record>), SavedError> {
        let open_file = || -> Result<_, redb::Error> {
            let file = path.join(DATABASE_FILE);
            if !Self::exists(path)? {
                create(path)?;
            }
            Ok(FileBackend::new(File::options().read(true).write(true).open(file)?))
        };
        Self::open_on(path, Arc::new(open_file().map_err(|error| classify(path, error))?))
    }

    /// As [`open`](Self::open), with `file` in place of the database file.
    pub fn open_on(
        path: &Path,
        file: Arc<dyn StorageBackend>,
    ) -> Result<(Self, Vec<Record>), SavedError> {
        let open = || -> Result<_, redb::Error> {
            let backend = Backend::new(file);
            let database = open_database(&backend)?;
            let (summary, records) = read_records(&database)?;
            let acknowledged = open_acknowledged(path, summary.commits)?;
            let (path, database) = (path.to_owned(), Some(database));
            let table = Self { path, backend, database, acknowledged, summary };
            table.acknowledge()?;
            Ok((table, records))
        };
        open().map_err(|error| classify(path, error))
    }

    /// Whether the directory `path` has, or has had, a database.
    pub fn exists(path: &Path) -> io::Result<bool> {
        Ok(path.join(DATABASE_FILE).try_exists()? || path.join(ACKNOWLEDGED_FILE).try_exists()?)
    }

    /// The number of the last commit.
    pub fn commits(&self) -> u64 {
        self.summary.commits
    }

    /// Makes and syncs `changes`, or leaves no trace of them, or says that it is in doubt.
    pub fn commit<'a>(
        &mut self,
        changes: impl Iterator<Item = &'a Change>,
    ) -> Result<(), SavedError> {
        let database = match self.database.take() {
            Some(database) => database,
            None => self.reopen().map_err(|error| self.roll_back(error, false))?,
        };
        self.try_commit(database, changes).map_err(|error| self.roll_back(error, true))?;
        if let Err(error) = self.acknowledge() {
            tracing::warn!(%error, "cannot note the last commit, so damage to it could go unseen");
        }
        Ok(())
    }

    fn try_commit<'a>(
        &mut self,
        database: Database,
        changes: impl Iterator<Item = &'a Change>,
    ) -> Result<(), redb::Error> {
        let transaction = database.begin_write()?;
        let summary = apply(&mut transaction.open_table(RECORDS)?, self.summary, changes)?;
        let syncs = self.backend.header_syncs();
        match transaction.commit() {
            Ok(()) => self.database = Some(database),
            Err(error) if self.backend.header_syncs() == syncs => return Err(error.into()),
            Err(error) => {
                tracing::warn!(%error, "a commit was synced, but tidying up after it failed")
            }
        }
        self.summary = summary;
        Ok(())
    }

    /// Cleans up after `error`. If that fails too, it is tried again before anything else is written.
    fn roll_back(&self, error: redb::Error, had_begun: bool) -> SavedError {
        if self.backend.roll_back().is_err() && had_begun && self.backend.has_unsynced_commit() {
            return SavedError::InDoubt { path: self.path.clone(), detail: error.to_string() };
        }
        classify(&self.path, error)
    }

    fn reopen(&self) -> Result<Database, redb::Error> {
        self.backend.roll_back().map_err(redb::StorageError::from)?;
        let database = open_database(&self.backend)?;
        if read_summary(&database.begin_read()?.open_table(RECORDS)?)? != self.summary {
            return Err(redb::Error::Corrupted("the last commit is gone".into()));
        }
        Ok(database)
    }

    /// Not synced: that would double the wait. After a power cut the number may be a little old,
    /// which weakens the check but cannot make it fail wrongly.
    fn acknowledge(&self) -> io::Result<()> {
        let mut bytes = self.summary.commits.to_le_bytes().to_vec();
        seal(&mut bytes, 0, 0);
        self.acknowledged.write_all_at(&bytes, 0)
    }
}

impl Drop for Table {
    /// The last chance to take back a commit that failed while the disk refused everything.
    fn drop(&mut self) {
        if self.database.is_none() {
            let _ = self.backend.roll_back();
        }
    }
}

/// Makes the database under another name, so that a file with the real name is always complete.
fn create(path: &Path) -> Result<(), redb::Error> {
    create_dir(path)?;
    let draft = path.join("packages.new");
    File::create(&draft)?;
    let database = Database::create(&draft)?;
    let transaction = database.begin_write()?;
    apply(&mut transaction.open_table(RECORDS)?, Summary::default(), [].iter())?;
    transaction.commit()?;
    database.close()?;
    fs::rename(draft, path.join(DATABASE_FILE))?;
    Ok(sync_dir(path)?)
}

fn open_database(backend: &Backend) -> Result<Database, redb::Error> {
    if backend.len().map_err(redb::StorageError::from)? == 0 {
        return Err(redb::Error::Corrupted("the file is empty".into()));
    }
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    Ok(builder.create_with_backend(backend.clone())?)
}

/// Opens the note of the last acknowledged commit, and checks that the database is not behind it.
fn open_acknowledged(path: &Path, commits: u64) -> Result<File, redb::Error> {
    let mut options = File::options();
    let file = options.read(true).write(true).create(true).open(path.join(ACKNOWLEDGED_FILE))?;
    let mut sealed = [0; 8 + SEAL_BYTES];
    file.read_at(&mut sealed, 0)?;
    let noted = unseal(&sealed, 0).and_then(|(bytes, _)| bytes.try_into().ok());
    match noted.map(u64::from_le_bytes) {
        Some(acknowledged) if acknowledged > commits => Err(redb::Error::Corrupted(format!(
            "{acknowledged} commits were acknowledged, but only {commits} are intact"
        ))),
        _ => Ok(file),
    }
}

/// Makes `changes` as the commit after `summary`, and returns the new summary.
fn apply<'a>(
    table: &mut redb::Table<Option<u64>, &[u8]>,
    mut summary: Summary,
    changes: impl Iterator<Item = &'a Change>,
) -> Result<Summary, redb::Error> {
    let mut sealed = Vec::new();
    for (key, bytes) in changes {
        let old = match bytes {
            Some(bytes) => {
                sealed.clone_from(bytes);
                summary.digest = summary.digest.wrapping_add(seal(&mut sealed, 0, *key));
                table.insert(Some(*key), sealed.as_slice())?
            }
            None => table.remove(Some(*key))?,
        };
        if let Some(old) = old {
            summary.digest = summary.digest.wrapping_sub(unseal_record(*key, old.value())?.1);
        }
    }
    summary.commits += 1;
    let mut sealed = [summary.commits.to_le_bytes(), summary.digest.to_le_bytes()].concat();
    seal(&mut sealed, 0, 0);
    table.insert(None, sealed.as_slice())?;
    Ok(summary)
}

fn read_records(database: &Database) -> Result<(Summary, Vec<Record>), redb::Error> {
    let table = database.begin_read()?.open_table(RECORDS)?;
    let summary = read_summary(&table)?;
    let (mut records, mut digest) = (Vec::new(), 0u64);
    for entry in table.iter()? {
        let (key, sealed) = entry?;
        let Some(key) = key.value() else { continue };
        let (bytes, checksum) = unseal_record(key, sealed.value())?;
        digest = digest.wrapping_add(checksum);
        records.push((key, bytes.to_vec()));
    }
    if digest != summary.digest {
        return Err(redb::Error::Corrupted("a record is missing".into()));
    }
    Ok((summary, records))
}

fn read_summary(table: &redb::ReadOnlyTable<Option<u64>, &[u8]>) -> Result<Summary, redb::Error> {
    let sealed = table.get(None)?;
    match sealed
        .as_ref()
        .and_then(|sealed| unseal(sealed.value(), 0))
        .map(|(bytes, _)| bytes.as_chunks())
    {
        Some((&[commits, digest], [])) => {
            Ok(Summary { commits: u64::from_le_bytes(commits), digest: u64::from_le_bytes(digest) })
        }
        _ => Err(redb::Error::Corrupted("the summary fails its checksum".into())),
    }
}

fn unseal_record(key: u64, sealed: &[u8]) -> Result<(&[u8], u64), redb::Error> {
    unseal(sealed, key)
        .ok_or_else(|| redb::Error::Corrupted(format!("record {key} fails its checksum")))
}

/// Sorts an error into the disk's failures, which may pass, and damage, which will not.
pub fn classify(path: &Path, error: redb::Error) -> SavedError {
    use ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    let path = path.to_owned();
    match error {
        redb::Error::Io(error)
            if matches!(error.kind(), InvalidData | NotFound | UnexpectedEof) =>
        {
            SavedError::Damaged { path, detail: format!("a file is missing or cut short: {error}") }
        }
        redb::Error::Io(error) => SavedError::Io { path, detail: error.to_string() },
        redb::Error::PreviousIo | redb::Error::Backend(_) | redb::Error::ValueTooLarge(_) => {
            SavedError::Io { path, detail: error.to_string() }
        }
        redb::Error::Corrupted(detail) => SavedError::Damaged { path, detail },
        error => SavedError::Damaged { path, detail: error.to_string() },
    }
}

#[cfg(test)]
mod tests;
