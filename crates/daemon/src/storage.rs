//! The data directory, as the main loop uses it.

use std::fs;
use std::io::ErrorKind;
use std::ops::ControlFlow;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use ferro_chain::{HeaderId, StoreError};
use ferro_node::{Disk, Input, Node, SALVAGE_MARK, SavedReader, StorageError, Write};
use ferro_store::{DataDir, DiskChainStore, Salvaged, SavedError, SavedStore};
use ferro_wire::Contact;
use rustix::process::geteuid;

use crate::handle::Request;
use crate::{NodeHandle, StartError, restart};

const SAVED_DIR: &str = "saved";
const CONTACTS_FILE: &str = "contacts";
const NETWORK_FILE: &str = "network";

pub(crate) struct Storage {
    saved: SavedStore,
    dir: Arc<DataDir>,
}

/// A node starts again when it meets damaged coins. If it met them at every start, it would rebroadcast nothing.
fn open_chain(path: &Path, may_prune: bool) -> Result<DiskChainStore, StoreError> {
    if restart::is_after_damage() {
        return DiskChainStore::open_after_damage(path, may_prune);
    }
    Ok(DiskChainStore::open_for(path, may_prune)?
        .on_unrecorded_damage(restart::restart_after_damage))
}

impl Storage {
    /// Locks the directory until the process ends, and reads what a node starts from.
    pub(crate) fn open(path: &Path, may_prune: bool) -> Result<(Self, Disk), StartError> {
        let dir = Arc::new(DataDir::lock(path)?);
        // Jobs and merges write to the chain until the very end, and only that is sure to come after them all.
        std::mem::forget(dir.clone());
        let saved = SavedStore::open(&path.join(SAVED_DIR))?;
        let records = Arc::new(Records(saved.reader(), saved.spares().to_vec()));
        let chain = Arc::new(open_chain(&path.join("chain"), may_prune)?);
        let contacts = dir.recall(CONTACTS_FILE).unwrap_or_default();
        let contacts = String::from_utf8_lossy(&contacts);
        let contacts = contacts.lines().filter_map(|line| line.parse().ok()).collect();
        Ok((Self { saved, dir }, Disk { chain, saved: records, log: Default::default(), contacts }))
    }

    /// Refuses a directory that was used on another network, unless `node` found nothing in it.
    pub(crate) fn bind_to(&self, network_id: u64, node: &Node) -> Result<(), StartError> {
        let id = network_id.to_le_bytes();
        let is_empty =
            node.chain().best_header() == HeaderId::GENESIS && node.saved_stats().bytes == 0;
        match self.dir.recall(NETWORK_FILE) {
            Some(known) if known == id => {}
            Some(_) if !is_empty => return Err(StartError::OtherNetwork(self.dir.path().into())),
            _ => self.dir.remember(NETWORK_FILE, &id).unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot note which network the data directory belongs to");
            }),
        }
        Ok(())
    }

    pub(crate) fn dir(&self) -> Arc<DataDir> {
        Arc::clone(&self.dir)
    }

    /// Starts a write, and tells the node when it is synced or has failed.
    pub(crate) fn write(&self, write: Write, node: NodeHandle) {
        self.saved.write_or_spare(write.changes, write.spares, write.ladders, move |result| {
            node.request(Request::Input(Input::Written(write.id, result.map_err(storage_error))));
        });
    }

    pub(crate) fn remember(&self, contacts: Vec<Contact>) {
        let dir = Arc::clone(&self.dir);
        tokio::task::spawn_blocking(move || {
            let lines: String = contacts.iter().map(|contact| format!("{contact}\n")).collect();
            if let Err(error) = dir.remember(CONTACTS_FILE, lines.as_bytes()) {
                tracing::warn!(%error, "cannot remember peers for the next start");
            }
        });
    }
}

/// Keeps what is intact of the saved packages in a data directory that no node is using.
pub fn salvage(path: &Path) -> Result<Salvaged, StartError> {
    let saved = path.join(SAVED_DIR);
    let is_of_store = |it: &fs::DirEntry| {
        it.path().extension().is_some_and(|it| it == "segment" || it == "redb")
            || it.file_name() == "logged"
    };
    let file = match fs::read_dir(&saved) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        files => files?.find(|it| it.as_ref().map_or(true, is_of_store)).transpose()?,
    };
    let file = file.ok_or_else(|| StartError::NothingSaved(path.into()))?;
    let owner = file.path().metadata()?.uid();
    if owner != geteuid().as_raw() {
        return Err(StartError::OtherUser(file.path(), owner));
    }
    let _dir = DataDir::lock(path)?;
    Ok(SavedStore::salvage(&saved, &[SALVAGE_MARK])?)
}

/// The saved store, as the node reads it, and its spares.
#[derive(Debug)]
struct Records(ferro_store::SavedReader, Vec<(u64, Vec<u8>)>);

impl SavedReader for Records {
    fn get(&self, key: u64) -> Result<Option<Vec<u8>>, StorageError> {
        self.0.get(key).map_err(storage_error)
    }

    fn scan(&self, visit: &mut dyn FnMut(u64, &[u8])) -> Result<(), StorageError> {
        let visit_all = |key, bytes: &[u8]| {
            visit(key, bytes);
            ControlFlow::Continue(())
        };
        self.0.scan(0, visit_all).map_err(storage_error)
    }

    fn frozen(&self) -> Arc<dyn SavedReader> {
        Arc::new(Self(self.0.frozen(), Vec::new()))
    }

    fn spares(&self) -> Vec<(u64, Vec<u8>)> {
        self.1.clone()
    }

    fn position(&self) -> u64 {
        self.0.position()
    }

    fn is_damaged(&self) -> bool {
        self.0.is_damaged()
    }
}

fn storage_error(error: SavedError) -> StorageError {
    match error {
        SavedError::InDoubt { .. } => StorageError::InDoubt(error.to_string()),
        _ => StorageError::Failed(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::{PermissionsExt, chown, symlink};

    use ferro_store::LockError;

    use super::*;

    #[test]
    fn the_lock_outlasts_the_storage_since_a_job_may_still_write() {
        let dir = tempfile::tempdir().unwrap();
        let (storage, _disk) = Storage::open(dir.path(), false).unwrap();
        drop(storage);
        assert!(matches!(DataDir::lock(dir.path()), Err(LockError::InUse(_))));
    }

    #[test]
    fn a_salvage_mends_a_store_that_has_lost_its_only_segment() {
        let dir = tempfile::tempdir().unwrap();
        let saved = dir.path().join(SAVED_DIR);
        drop(SavedStore::open(&saved).unwrap());
        fs::remove_file(saved.join("0000000000000000.segment")).unwrap();
        salvage(dir.path()).unwrap();
        SavedStore::open(&saved).unwrap();
    }

    #[test]
    fn a_salvage_makes_no_store_where_there_was_none() {
        let dir = tempfile::tempdir().unwrap();
        assert!(salvage(dir.path()).is_err());
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    }

    #[test]
    fn a_salvage_refuses_the_store_of_another_user() {
        let dir = tempfile::tempdir().unwrap();
        let saved = dir.path().join(SAVED_DIR);
        if geteuid().is_root() {
            drop(SavedStore::open(&saved).unwrap());
            let files = fs::read_dir(&saved).unwrap().map(|entry| entry.unwrap().path());
            files.for_each(|file| chown(file, Some(65_534), None).unwrap());
        } else {
            fs::create_dir(&saved).unwrap();
            symlink("/usr", saved.join("0000000000000000.segment")).unwrap();
        }
        let refusal = salvage(dir.path()).unwrap_err().to_string();
        assert!(refusal.contains("sudo -u"), "{refusal}");
    }

    #[test]
    fn a_stray_file_is_not_taken_for_the_store() {
        let dir = tempfile::tempdir().unwrap();
        let saved = dir.path().join(SAVED_DIR);
        fs::create_dir(&saved).unwrap();
        fs::write(saved.join("0000000000000000.segment.bak"), "").unwrap();
        assert!(matches!(salvage(dir.path()), Err(StartError::NothingSaved(_))));

        drop(SavedStore::open(&saved).unwrap());
        for name in 0..100 {
            let stray = saved.join(format!("{name}.segment.bak"));
            fs::write(&stray, "").unwrap();
            // Only root may give a file away.
            _ = chown(stray, Some(65_534), None);
        }
        salvage(dir.path()).unwrap();
    }

    #[test]
    fn other_users_are_shut_out_of_saved_packages_even_in_an_old_directory() {
        let dir = tempfile::tempdir().unwrap();
        let saved = dir.path().join("saved");
        fs::create_dir(&saved).unwrap();
        fs::set_permissions(&saved, Permissions::from_mode(0o755)).unwrap();
        Storage::open(dir.path(), false).unwrap();
        let files = fs::read_dir(&saved).unwrap().map(|entry| entry.unwrap().path());
        for path in files.chain([saved]) {
            assert_eq!(path.metadata().unwrap().mode() & 0o077, 0, "{path:?}");
        }
    }
}
