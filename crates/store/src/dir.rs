//! A node's data directory.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use crate::checksum::{append_checksum, strip_checksum};

/// A directory that this process alone may use, until the value is dropped or the process ends.
#[derive(Debug)]
pub struct DataDir {
    path: PathBuf,
    _lock: File,
}

/// Why a data directory cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum LockError {
    /// Another process holds it.
    #[error("another node is already using {0}")]
    InUse(PathBuf),
    /// It cannot be created or opened.
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
}

impl DataDir {
    /// Creates the directory if need be, and locks it.
    pub fn lock(path: &Path) -> Result<Self, LockError> {
        let failed = |error| LockError::Io(path.to_owned(), error);
        create_dir(path).map_err(failed)?;
        let lock = File::open(path).map_err(failed)?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path: path.to_owned(), _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(LockError::InUse(path.to_owned())),
            Err(TryLockError::Error(error)) => Err(failed(error)),
        }
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Replaces a small file whose loss only costs time, such as the list of peers. It is not synced.
    pub fn remember(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut checksummed = bytes.to_vec();
        append_checksum(&mut checksummed, 0, 0);
        let draft = self.path.join(format!("{name}.new"));
        fs::write(&draft, checksummed)?;
        fs::rename(draft, self.path.join(name))
    }

    /// What was last [remembered](Self::remember) as `name`, unless it is missing or damaged.
    pub fn recall(&self, name: &str) -> Option<Vec<u8>> {
        let checksummed = fs::read(self.path.join(name)).ok()?;
        strip_checksum(&checksummed, 0).map(|(bytes, _)| bytes.to_vec())
    }
}

/// Creates a directory and any missing parents, so that they outlast a power cut.
pub fn create_dir(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_dir(parent)?;
    fs::create_dir_all(&path)?;
    sync_dir(parent)
}

/// Makes the names in a directory outlast a power cut.
pub fn sync_dir(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_has_one_user_at_a_time() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("a/b");
        let first = DataDir::lock(&path).unwrap();
        assert!(matches!(DataDir::lock(&path), Err(LockError::InUse(_))));
        drop(first);
        DataDir::lock(&path).unwrap();
    }

    #[test]
    fn a_damaged_note_is_forgotten() {
        let root = tempfile::tempdir().unwrap();
        let dir = DataDir::lock(root.path()).unwrap();
        assert_eq!(dir.recall("peers"), None);
        dir.remember("peers", b"some peers").unwrap();
        assert_eq!(dir.recall("peers").unwrap(), b"some peers");
        fs::write(root.path().join("peers"), b"some other peers").unwrap();
        assert_eq!(dir.recall("peers"), None);
    }
}
