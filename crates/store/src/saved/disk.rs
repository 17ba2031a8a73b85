//! The few file operations that the log needs, as traits, so that tests can fail each of them.

use std::fmt::Debug;
use std::fs::{self, File};
use std::io;
use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use super::entry::SECTOR_BYTES;
use crate::dir::{PRIVATE_FILE, create_private_dir};

pub const RESERVE_FILE: &str = "reserve";
/// Ends the name of a file whose intact records have been copied out.
pub const DAMAGED: &str = ".damaged";
/// Ends the name of a segment that gave nothing back. It may yet be whole.
pub const UNREAD: &str = ".unread";

/// A directory of files. A change to its names may be lost with the power until it is synced.
pub trait Directory: Debug + Send {
    fn names(&self) -> io::Result<Vec<String>>;
    /// Opens a file for reading and writing, and makes an empty one if there is none. On a read-only disk,
    /// it is the writes that fail, for as long as that lasts.
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Gives a file one more name, which takes no inode.
    fn link(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Sets at least this much room aside, or with 0, gives it all back.
    fn reserve(&self, bytes: u64) -> io::Result<()>;
    /// Gives back what is set aside beyond this much, and holds on to the rest throughout.
    fn cut_reserve(&self, bytes: u64) -> io::Result<()>;
    /// The room that nobody has taken or set aside.
    fn free_bytes(&self) -> io::Result<u64>;
    /// Whether `name` is known to lead to `file` no longer, so that no start would find that.
    fn has_lost(&self, _name: &str, _file: &dyn DiskFile) -> bool {
        false
    }

    fn has(&self, name: &str) -> io::Result<bool> {
        Ok(self.names()?.iter().any(|other| other == name))
    }

    /// For a file that is given up if it will not open.
    fn open_with_retry(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open(name).or_else(|_| self.open(name))
    }

    /// Takes a file out of the store, and leaves it to the operator.
    fn set_aside(&self, name: &str, suffix: &str) -> io::Result<()> {
        self.rename(name, &format!("{name}{suffix}"))?;
        self.sync()
    }
}

/// An open file. Until it is synced, each 512-byte sector of a write may be lost with the power.
pub trait DiskFile: Debug + Send + Sync {
    fn size(&self) -> io::Result<u64>;
    fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>>;
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Its device and inode, if those can be told.
    fn identity(&self) -> Option<(u64, u64)> {
        None
    }
}

/// The first `len` bytes of a file, with zeros for each sector that cannot be read, and how many those are.
pub fn read_sectors(file: &dyn DiskFile, len: usize) -> (Vec<u8>, usize) {
    if let Ok(bytes) = file.read(0, len) {
        return (bytes, 0);
    }
    let (mut bytes, mut bad_sectors) = (Vec::new(), 0);
    for offset in (0..len).step_by(SECTOR_BYTES) {
        let len = SECTOR_BYTES.min(len - offset);
        let sector = file.read(offset as u64, len).inspect_err(|_| bad_sectors += 1);
        bytes.extend(sector.unwrap_or_else(|_| vec![0; len]));
    }
    (bytes, bad_sectors)
}

/// A directory of the operating system.
#[derive(Debug)]
pub struct OsDirectory {
    path: PathBuf,
    /// Kept open, so that it can be synced while peers hold every free file descriptor.
    handle: File,
}

impl OsDirectory {
    pub fn create(path: &Path) -> io::Result<Self> {
        create_private_dir(path)?;
        Ok(Self { path: path.to_owned(), handle: File::open(path)? })
    }
}

impl Directory for OsDirectory {
    fn names(&self) -> io::Result<Vec<String>> {
        let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
        fs::read_dir(&self.path)?.map(|entry| entry.map(name)).collect()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let (path, mut options) = (self.path.join(name), File::options());
        match options.read(true).write(true).create(true).mode(PRIVATE_FILE).open(&path) {
            Err(error) if matches!(error.kind(), ReadOnlyFilesystem | PermissionDenied) => {
                let file = File::open(&path).map_err(|_| error)?;
                Ok(Arc::new(OpenedReadOnly { path, file, writable: OnceLock::new() }))
            }
            file => Ok(Arc::new(file?)),
        }
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        fs::hard_link(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.path.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn reserve(&self, bytes: u64) -> io::Result<()> {
        if bytes == 0 {
            return self.remove(RESERVE_FILE);
        }
        // The file stays empty, so that a copy of the directory does not pay for it.
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{FallocateFlags, fallocate};
            let (path, mut options) = (self.path.join(RESERVE_FILE), File::options());
            let file = options.append(true).create(true).mode(PRIVATE_FILE).open(path)?;
            fallocate(file, FallocateFlags::KEEP_SIZE, 0, bytes)?;
        }
        Ok(())
    }

    fn cut_reserve(&self, bytes: u64) -> io::Result<()> {
        let file = File::options().write(true).open(self.path.join(RESERVE_FILE))?;
        // Room beyond a file's end is only sure to go when the file gets shorter.
        if file.size()? <= bytes {
            file.set_len(bytes + 1)?;
        }
        file.set_len(bytes)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let disk = rustix::fs::fstatvfs(&self.handle)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    fn has_lost(&self, name: &str, file: &dyn DiskFile) -> bool {
        match fs::metadata(self.path.join(name)) {
            Ok(named) => {
                file.identity().is_some_and(|identity| identity != (named.dev(), named.ino()))
            }
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        }
    }
}

/// A file that was opened while its disk was read-only. Each write tries again.
#[derive(Debug)]
struct OpenedReadOnly {
    path: PathBuf,
    file: File,
    writable: OnceLock<File>,
}

impl DiskFile for OpenedReadOnly {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.file.read(offset, len)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if let Some(file) = self.writable.get() {
            return file.write(offset, bytes);
        }
        let file = File::options().write(true).open(&self.path)?;
        // Another disk may have been mounted in its place.
        let [old, new] = [self.file.metadata()?, file.metadata()?]
            .map(|metadata| (metadata.dev(), metadata.ino()));
        if old != new {
            return Err(io::Error::other("the disk has been replaced. Restart the node"));
        }
        self.writable.get_or_init(|| file).write(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.writable.get().unwrap_or(&self.file).sync()
    }

    fn identity(&self) -> Option<(u64, u64)> {
        self.file.identity()
    }
}

impl DiskFile for File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn identity(&self) -> Option<(u64, u64)> {
        self.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn a_reserve_that_is_cut_gives_back_only_its_end() {
        let path = tempfile::tempdir().unwrap();
        let dir = OsDirectory::create(path.path()).unwrap();
        if dir.reserve(4 << 20).is_err_and(|error| error.kind() == io::ErrorKind::Unsupported) {
            return;
        }
        let file = File::open(path.path().join(RESERVE_FILE)).unwrap();
        for mib in [3, 1] {
            dir.cut_reserve(mib << 20).unwrap();
            assert_eq!((file.metadata().unwrap().blocks() * 512) >> 20, mib);
        }
    }

    #[test]
    fn a_file_that_was_opened_read_only_takes_writes_once_it_can_and_no_other_file_does() {
        let dir = tempfile::tempdir().unwrap();
        let (path, away) = (dir.path().join("file"), dir.path().join("away"));
        fs::write(&path, b"old").unwrap();
        let file = File::open(&path).unwrap();
        let file = OpenedReadOnly { path: path.clone(), file, writable: OnceLock::new() };
        fs::rename(&path, &away).unwrap();
        fs::write(&path, b"other").unwrap();
        assert!(file.write(0, b"new").is_err() && fs::read(&path).unwrap() == b"other");
        fs::rename(&away, &path).unwrap();
        file.write(0, b"new").and_then(|()| file.sync()).unwrap();
        assert_eq!(file.read(0, 3).unwrap(), b"new");
    }
}
