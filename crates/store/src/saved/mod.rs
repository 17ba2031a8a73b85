//! Saved packages: opaque records that are on disk before anyone is told so.
//!
//! The records live in a redb file ([`table`]), and the newest in a short [`log`] in front of it.
//! One thread commits whatever has queued up since its last sync as one transaction, so the more
//! writers there are, the more share each sync.

mod backend;
mod log;
mod table;
#[cfg(test)]
mod test_disk;

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};

use log::LoggedTable;

/// A group stops taking writes at this size, so that a backlog is answered as it is worked off.
const GROUP_BYTES: usize = 4 << 20;

/// A record's key and bytes.
pub type Record = (u64, Vec<u8>);
/// A record's key, with its new bytes, or `None` to delete it.
pub type Change = (u64, Option<Vec<u8>>);

/// The saved records of one node. Dropping it finishes the queued writes.
#[derive(Debug)]
pub struct SavedStore {
    /// Bounded by the caller, who has a client waiting on each write.
    queue: Option<Sender<Write>>,
    writer: Option<JoinHandle<()>>,
}

/// Why the saved records cannot be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SavedError {
    /// The disk is full or failing. Nothing changed, and a later try may work.
    #[error("cannot use {path}: {detail}")]
    Io {
        /// The store's directory.
        path: PathBuf,
        /// What the system said.
        detail: String,
    },
    /// The disk took the write, failed, and would not give it back. It is undone as soon as the disk
    /// allows, but an open before then may find it.
    #[error("cannot use {path}, nor undo the last write to it: {detail}")]
    InDoubt {
        /// The store's directory.
        path: PathBuf,
        /// What the system said.
        detail: String,
    },
    /// Something that was saved is no longer there as it was written.
    #[error(
        "the saved packages in {path} are damaged: {detail}. Restore that directory from a \
         backup, or move it away and have the wallets submit their packages again"
    )]
    Damaged {
        /// The store's directory.
        path: PathBuf,
        /// What is wrong.
        detail: String,
    },
}

struct Write {
    changes: Vec<Change>,
    done: Box<dyn FnOnce(Result<(), SavedError>) + Send>,
}

impl SavedStore {
    /// Opens or creates the store in the directory `path`, and returns its records in key order.
    ///
    /// Every record is checked. A write that a crash cut short is dropped: nobody was told that it
    /// was saved. Any other loss is [`SavedError::Damaged`].
    pub fn open(path: &Path) -> Result<(Self, Vec<Record>), SavedError> {
        let (table, records) = LoggedTable::open(path)?;
        let (queue, writes) = mpsc::channel();
        let writer = thread::Builder::new()
            .name("saved".into())
            .spawn(move || commit_groups(table, &writes))
            .map_err(|error| SavedError::Io { path: path.into(), detail: error.to_string() })?;
        Ok((Self { queue: Some(queue), writer: Some(writer) }, records))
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
        let queue = self.queue.as_ref().expect("only dropping takes the queue");
        queue.send(Write { changes, done: Box::new(done) }).expect("the writer outlives the queue");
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

fn commit_groups(mut table: LoggedTable, writes: &Receiver<Write>) {
    while let Ok(first) = writes.recv() {
        let mut bytes = first.size_bytes();
        let mut group = vec![first];
        while bytes < GROUP_BYTES
            && let Ok(write) = writes.try_recv()
        {
            bytes += write.size_bytes();
            group.push(write);
        }
        let result =
            table.commit(group.iter_mut().flat_map(|write| write.changes.drain(..)).collect());
        for write in group {
            (write.done)(result.clone());
        }
    }
}

impl Write {
    /// A deletion counts as a typical record: it dirties as much of the file.
    fn size_bytes(&self) -> usize {
        self.changes.iter().map(|(_, bytes)| bytes.as_ref().map_or(1_024, Vec::len)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_finish_in_order_and_outlast_the_store() {
        let dir = tempfile::tempdir().unwrap();
        let (store, records) = SavedStore::open(dir.path()).unwrap();
        assert_eq!(records, []);
        let (done, finished) = mpsc::channel();
        for key in 1..=500 {
            let done = done.clone();
            let changes = vec![(key, Some(vec![key as u8; 20_000])), (key - 1, None)];
            store.write(changes, move |result| done.send((key, result)).unwrap());
        }
        drop((store, done));
        assert!(finished.iter().eq((1..=500).map(|key| (key, Ok(())))));
        assert_eq!(SavedStore::open(dir.path()).unwrap().1, [(500, vec![244; 20_000])]);
    }
}
