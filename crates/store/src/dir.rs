//! A node's data directory.

use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::io::Errno;

use crate::checksum::{append_checksum, strip_checksum};

/// The modes of what only its owner may read.
pub const PRIVATE_FILE: u32 = 0o600;
const PRIVATE_DIR: u32 = 0o700;

/// A directory that this process alone may use, until the value is dropped or the process ends.
#[derive(Debug)]
pub struct DataDir {
    path: PathBuf,
    _lock: File,
}

/// A small file that is changed in place, which takes neither a sync nor free room.
#[derive(Debug)]
pub struct Note(File);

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

    /// Replaces a small file, such as the list of bans, in one step that outlasts a power cut.
    pub fn remember(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut checksummed = bytes.to_vec();
        append_checksum(&mut checksummed, 0, 0);
        let draft = self.path.join(format!("{name}.new"));
        put_in_place(&draft, &self.path.join(name), &checksummed, |from, to| fs::rename(from, to))
    }

    /// Opens what was [remembered](Self::remember) as `name`, to be changed in place.
    pub fn open_note(&self, name: &str) -> io::Result<Note> {
        File::options().write(true).open(self.path.join(name)).map(Note)
    }

    /// What was last [remembered](Self::remember) as `name`, unless it is missing or damaged.
    pub fn recall(&self, name: &str) -> Option<Vec<u8>> {
        self.try_recall(name).ok().flatten()
    }

    /// The same, but it fails if the process lacks the means to look.
    pub fn try_recall(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let checksummed = unless_at_fault(fs::read(self.path.join(name)))?.unwrap_or_default();
        Ok(strip_checksum(&checksummed, 0).map(|(bytes, _)| bytes.to_vec()))
    }
}

/// Whether the process or the system is out of file descriptors or memory. That says nothing about any file.
pub fn is_shortage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::OutOfMemory
        || matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

/// `None` if the file is to blame for the error. It fails only for a [shortage](is_shortage).
pub fn unless_at_fault<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if is_shortage(&error) { Err(error) } else { Ok(None) })
}

impl Note {
    /// Replaces its bytes with as many. They must fit in one sector, which a disk writes whole or not at all.
    pub fn write(&self, bytes: &[u8]) -> io::Result<()> {
        let mut checksummed = bytes.to_vec();
        append_checksum(&mut checksummed, 0, 0);
        self.0.write_all_at(&checksummed, 0)
    }

    /// Makes the last write outlast a power cut.
    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}

/// Makes sure of a store's directory, which only its owner may enter: saved packages hold signed rungs
/// that anyone could broadcast. An older program left it open to all.
pub fn create_private_dir(path: &Path) -> io::Result<()> {
    create_dir(path)?;
    // That cannot be done on a read-only disk, or by another user.
    if fs::metadata(path)?.mode() & 0o077 != 0
        && let Err(error) = fs::set_permissions(path, Permissions::from_mode(PRIVATE_DIR))
    {
        tracing::warn!(?path, %error, "cannot keep other users out");
    }
    Ok(())
}

/// Creates a directory and any missing parents, so that they outlast a power cut.
fn create_dir(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent() else { return Ok(()) };
    create_dir(parent)?;
    if path.is_dir() {
        // Whoever made it may have been killed before the sync. Not every parent allows one.
        _ = sync_dir(parent);
        return Ok(());
    }
    DirBuilder::new().recursive(true).mode(PRIVATE_DIR).create(&path)?;
    sync_dir(parent)
}

/// Makes a private file that is whole or absent after any crash. It never replaces one.
pub fn create_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    // No lock keeps another process from doing the same.
    let draft = path.with_added_extension(format!("{}.new", std::process::id()));
    put_in_place(&draft, path, bytes, |draft, path| match fs::hard_link(draft, path) {
        // Some file systems have no links.
        Err(_) if !path.exists() => fs::rename(draft, path),
        linked => linked.and_then(|()| fs::remove_file(draft)),
    })
}

/// Writes and syncs `draft`, has `name` give it the name `path`, and syncs that.
fn put_in_place(
    draft: &Path,
    path: &Path,
    bytes: &[u8],
    name: impl FnOnce(&Path, &Path) -> io::Result<()>,
) -> io::Result<()> {
    _ = fs::remove_file(draft);
    let mut file = File::options().write(true).create_new(true).mode(PRIVATE_FILE).open(draft)?;
    let named =
        file.write_all(bytes).and_then(|()| file.sync_all()).and_then(|()| name(draft, path));
    named.inspect_err(|_| _ = fs::remove_file(draft))?;
    sync_dir(std::path::absolute(path)?.parent().unwrap_or(path))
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
    fn a_file_is_created_only_once_and_leaves_no_draft() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("key");
        create_file(&path, b"first").unwrap();
        assert!(create_file(&path, b"second").is_err());
        assert_eq!(fs::read(&path).unwrap(), b"first");
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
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
