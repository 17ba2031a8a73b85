//! A member's copy of its group's log, in a store of its own.

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::{fs, io};

use ferro_node::{Input, LogWrite, StorageError, StoredLog};
use ferro_store::{SavedError, SavedStore};

use crate::handle::Request;
use crate::{NodeHandle, StartError};

const GROUP_DIR: &str = "group";

pub(crate) struct GroupLog {
    path: PathBuf,
    /// If the start found none that is sound, the first write makes it. So a start needs to write nothing.
    store: Arc<OnceLock<SavedStore>>,
}

impl GroupLog {
    /// Opens the log in a data directory that is locked. One that is damaged counts as empty: the other members
    /// have what it held, and this one catches up before it votes.
    pub(crate) fn open(datadir: &Path) -> Result<(Self, StoredLog), StartError> {
        let path = datadir.join(GROUP_DIR);
        let (store, log) = match SavedStore::some_file(&path)?.map(|_| read(&path)) {
            None => Default::default(),
            Some(Ok((store, log))) => (store.into(), log),
            Some(Err(SavedError::Damaged { detail: damage, .. })) => {
                tracing::warn!(
                    damage,
                    "the group's log is damaged, so it will be fetched from the other members"
                );
                Default::default()
            }
            Some(Err(error)) => return Err(error.into()),
        };
        Ok((Self { path, store: Arc::new(store) }, log))
    }

    /// Starts a write, and tells the node when it is synced or has failed. There is one at a time.
    pub(crate) fn write(&self, write: LogWrite, node: NodeHandle) {
        let done = move |result: Result<(), SavedError>| {
            let result = result.map_err(|error| StorageError::Failed(error.to_string()));
            node.request(Request::Input(Input::LogWritten(result)));
        };
        if let Some(store) = self.store.get() {
            return store.write(write.changes, done);
        }
        let (path, store) = (self.path.clone(), self.store.clone());
        tokio::task::spawn_blocking(move || match create(&path) {
            Ok(new) => store.get_or_init(|| new).write(write.changes, done),
            Err(error) => done(Err(error)),
        });
    }

    /// Deletes what a lone node has of a log, which would undo its changes if it joined that group again.
    pub(crate) fn discard(self) {
        drop(self.store);
        if let Err(error) = remove(&self.path) {
            tracing::warn!(%error, "cannot delete the log of a group that this node has left");
        }
    }
}

fn read(path: &Path) -> Result<(SavedStore, StoredLog), SavedError> {
    let store = SavedStore::open(path)?;
    let (mut log, mut outcome) = (StoredLog::default(), Ok(()));
    store.reader().scan(0, |key, bytes| {
        outcome = log.take(key, bytes);
        if outcome.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    outcome.map_err(|it| SavedError::Damaged { path: path.into(), detail: it.to_string() })?;
    Ok((store, log))
}

/// Makes an empty store in place of whatever is there, and leaves no part of one.
fn create(path: &Path) -> Result<SavedStore, SavedError> {
    remove(path)
        .map_err(|error| SavedError::Io { path: path.into(), detail: error.to_string() })?;
    SavedStore::open(path).inspect_err(|_| _ = remove(path))
}

/// Leaves the directory itself, which may be a mount point or a link.
fn remove(path: &Path) -> io::Result<()> {
    if !path.try_exists()? {
        return Ok(());
    }
    fs::read_dir(path)?.try_for_each(|entry| {
        let file = entry?.path();
        if file.is_dir() { Ok(()) } else { fs::remove_file(file) }
    })
}
