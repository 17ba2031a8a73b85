//! A member's copy of its group's log, in a store of its own.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;

use ferro_node::{Input, LogWrite, StorageError, StoredLog};
use ferro_store::{SavedError, SavedStore};

use crate::handle::Request;
use crate::{NodeHandle, StartError};

const GROUP_DIR: &str = "group";

pub(crate) struct GroupLog(SavedStore);

impl GroupLog {
    /// Opens the log in a data directory that is locked. One that is damaged is emptied: the other members
    /// have what it held, and this one catches up before it votes.
    pub(crate) fn open(datadir: &Path) -> Result<(Self, StoredLog), StartError> {
        let path = datadir.join(GROUP_DIR);
        let damage = match Self::read(&path) {
            Ok(Ok(log)) => return Ok(log),
            Ok(Err(damage)) => damage.to_string(),
            Err(damage @ SavedError::Damaged { .. }) => damage.to_string(),
            Err(error) => return Err(error.into()),
        };
        tracing::warn!(
            damage,
            "the group's log is damaged, so it will be fetched from the other members"
        );
        fs::remove_dir_all(&path)?;
        Ok((Self(SavedStore::open(&path)?), StoredLog::default()))
    }

    /// Starts a write, and tells the node when it is synced or has failed.
    pub(crate) fn write(&self, write: LogWrite, node: NodeHandle) {
        self.0.write(write.changes, move |result| {
            let result = result.map_err(|error| StorageError::Failed(error.to_string()));
            node.request(Request::Input(Input::LogWritten(result)));
        });
    }

    fn read(path: &Path) -> Result<Result<(Self, StoredLog), ferro_node::DamagedLog>, SavedError> {
        let store = SavedStore::open(path)?;
        let (mut log, mut outcome) = (StoredLog::default(), Ok(()));
        store.reader().scan(0, |key, bytes| {
            outcome = log.take(key, bytes);
            if outcome.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(outcome.map(|()| (Self(store), log)))
    }
}
