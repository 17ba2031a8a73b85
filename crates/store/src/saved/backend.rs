//! What redb writes through, so that a failed commit stays failed.
//!
//! A commit takes effect when the header at the start of the file names it. If the sync after that
//! fails, the header is still in the kernel's cache, and the next open would find a commit that its
//! client was told had failed. So the last header that was synced is put back. To redb that is a
//! crash in which the header never reached the disk, which it is built to survive.

use std::sync::{Arc, Mutex, MutexGuard};

use redb::{BackendError, StorageBackend};

/// redb keeps its header in the first page, and nothing else.
const PAGE_BYTES: u64 = 4_096;

/// The database file. Clones share it, and it stays open when redb lets go.
#[derive(Clone, Debug)]
pub struct Backend {
    file: Arc<dyn StorageBackend>,
    header: Arc<Mutex<Header>>,
}

#[derive(Debug, Default)]
struct Header {
    /// What the first page held before it was overwritten, until a sync succeeds.
    overwritten: Option<Vec<u8>>,
    /// A page of the commit that the new header names was refused, so its checksums cannot hold.
    is_torn: bool,
    /// How many times a new header has been synced.
    syncs: u64,
}

impl Backend {
    pub fn new(file: Arc<dyn StorageBackend>) -> Self {
        Self { file, header: Arc::default() }
    }

    /// Grows with each commit that reaches the disk.
    pub fn header_syncs(&self) -> u64 {
        self.header().syncs
    }

    /// Takes back a header that was written but not synced. If this fails, try again later.
    pub fn roll_back(&self) -> Result<(), BackendError> {
        let mut header = self.header();
        if let Some(page) = &header.overwritten {
            self.file.write(0, page)?;
            self.file.sync_data()?;
        }
        header.overwritten = None;
        Ok(())
    }

    /// Whether the file may hold all of a commit that was never synced. It does not if it refused
    /// the header or any page, as a full disk does.
    pub fn has_unsynced_commit(&self) -> bool {
        let header = self.header();
        let is_new = |page: &Vec<u8>| holds(&*self.file, 0, page) != Some(true);
        !header.is_torn && header.overwritten.as_ref().is_some_and(is_new)
    }

    fn header(&self) -> MutexGuard<'_, Header> {
        self.header.lock().expect("nothing panics while it holds the header")
    }
}

/// Whether `file` reads as `bytes` at `offset`, if it can be read.
pub fn holds(file: &dyn StorageBackend, offset: u64, bytes: &[u8]) -> Option<bool> {
    let mut found = vec![0; bytes.len()];
    file.read(offset, &mut found).ok().map(|()| found == bytes)
}

impl StorageBackend for Backend {
    /// Whole pages only: the rest is the trace of an interrupted append.
    fn len(&self) -> Result<u64, BackendError> {
        self.file.len().map(|len| len - len % PAGE_BYTES)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.file.set_len(len)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()?;
        let mut header = self.header();
        header.syncs += u64::from(header.overwritten.take().is_some());
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut header = self.header();
        if offset < PAGE_BYTES && header.overwritten.is_none() {
            let mut page = vec![0; PAGE_BYTES as usize];
            self.file.read(0, &mut page)?;
            (header.overwritten, header.is_torn) = (Some(page), false);
        }
        self.file.write(offset, data).inspect_err(|_| {
            header.is_torn |=
                offset >= PAGE_BYTES && holds(&*self.file, offset, data) == Some(false);
        })
    }
}
