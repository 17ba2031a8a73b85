//! Networks that leave nothing behind, unless their run fails.

use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};
use std::{fs, io};

use tempfile::TempDir;

use super::{LocalNetwork, NetworkError, Options};

/// How the names end of the files that a failure is traced with.
const EVIDENCE: [&str; 3] = [".log", ".toml", "history.jsonl"];

/// Every [`Scratch`] of this process. A run is judged after its networks are gone, or ends early with an error.
static MADE: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
static IS_ALL_KEPT: AtomicBool = AtomicBool::new(false);

/// A temporary directory. Dropping it deletes the nodes' data. Their logs and settings, and the history, wait
/// for [`keep_all`](Self::keep_all) or [`delete_all`](Self::delete_all).
#[derive(Debug)]
pub struct Scratch(PathBuf);

impl Scratch {
    /// Makes one under `$TMPDIR`.
    pub fn new() -> io::Result<Self> {
        let path = TempDir::with_prefix("ferro-")?.keep();
        MADE.lock().unwrap_or_else(PoisonError::into_inner).push(path.clone());
        Ok(Self(path))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The run has failed. Returns its directories.
    pub fn keep_all() -> Vec<PathBuf> {
        std::mem::take(&mut MADE.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// The run has not failed.
    pub fn delete_all() {
        if !IS_ALL_KEPT.load(Relaxed) {
            Self::keep_all().iter().for_each(|path| _ = fs::remove_dir_all(path));
        }
    }

    /// Has this process keep what it would after a failure, whatever becomes of its run.
    pub fn keep_always() {
        IS_ALL_KEPT.store(true, Relaxed);
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        leave_evidence(&self.0);
    }
}

fn leave_evidence(directory: &Path) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            leave_evidence(&entry.path());
        } else if !EVIDENCE.iter().any(|end| entry.file_name().to_string_lossy().ends_with(end)) {
            _ = fs::remove_file(entry.path());
        }
    }
    // This fails unless it is empty.
    _ = fs::remove_dir(directory);
}

/// A [`LocalNetwork`] in a [`Scratch`] directory. Dropping it stops the nodes.
#[derive(Debug)]
pub struct ScratchNetwork {
    /// Declared first, so that the nodes are gone before their files are.
    network: LocalNetwork,
    _directory: Scratch,
}

impl ScratchNetwork {
    /// As [`LocalNetwork::start`], without blocking the runtime.
    pub async fn start(program: &Path, options: Options) -> Result<Self, NetworkError> {
        let program = program.to_owned();
        let start = move || {
            let directory = Scratch::new()?;
            let network = LocalNetwork::start(&program, directory.path(), &options)?;
            Ok(Self { network, _directory: directory })
        };
        tokio::task::spawn_blocking(start).await.map_err(std::io::Error::from)?
    }
}

impl Deref for ScratchNetwork {
    type Target = LocalNetwork;

    fn deref(&self) -> &LocalNetwork {
        &self.network
    }
}

impl DerefMut for ScratchNetwork {
    fn deref_mut(&mut self) -> &mut LocalNetwork {
        &mut self.network
    }
}
