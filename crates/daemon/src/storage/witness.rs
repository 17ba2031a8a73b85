//! What a node notes beside its key, because an emptied or old data directory looks like a sound one.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use super::ceiling::Ceiling;
use super::store_witness::StoreWitness;

/// The facts about one key on one network.
#[derive(Debug)]
pub(crate) struct Witness {
    pub store: StoreWitness,
    /// It is a builder's, and the chain has begun. This holds a [`HeightNote`].
    pub blocks: Fact,
    pub ceiling: Ceiling,
}

/// A file that counts whatever has become of its bytes, which always have the same length.
#[derive(Debug)]
pub(crate) struct Fact {
    path: PathBuf,
    /// What it holds, if it is there. Locked while the file is written.
    bytes: Mutex<Option<Vec<u8>>>,
    has_warned: AtomicBool,
}

/// A height that a builder has had on its disk while a peer could copy it.
#[derive(Debug)]
pub(crate) struct HeightNote {
    fact: Fact,
    height: AtomicU32,
    has_begun: AtomicBool,
}

impl Witness {
    pub fn beside(key_file: &Path, network_id: u64) -> Self {
        let path = |name| key_file.with_added_extension(format!("{network_id:016x}.{name}"));
        let fact = |name| {
            let path = path(name);
            let bytes = path.exists().then(|| fs::read(&path).unwrap_or_default());
            Fact { bytes: bytes.into(), has_warned: false.into(), path }
        };
        let ceiling = Ceiling::at(path("ceiling"));
        let store = StoreWitness::at(path("witness"), fact("had-records").bytes());
        Self { store, blocks: fact("had-blocks"), ceiling }
    }
}

impl Fact {
    /// None unless it has been noted.
    pub fn bytes(&self) -> Option<Vec<u8>> {
        self.bytes.lock().expect("a panic ends the process").clone()
    }

    /// Has the file hold the `latest` bytes. If that fails, the next call tries again.
    pub fn note<const N: usize>(&self, latest: impl FnOnce() -> [u8; N]) {
        let mut known = self.bytes.lock().expect("a panic ends the process");
        let bytes = latest();
        let written = match known.as_deref() {
            Some(known) if known == bytes => return,
            Some(_) => self.overwrite(&bytes),
            None => ferro_store::create_file(&self.path, &bytes),
        };
        match written {
            Ok(()) => *known = Some(bytes.into()),
            Err(_) if self.has_warned.swap(true, Relaxed) => {}
            Err(error) => tracing::warn!(
                path = ?self.path,
                %error,
                "cannot write beside the key, so an emptied data directory could pass for a new one"
            ),
        }
    }

    fn overwrite(&self, bytes: &[u8]) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        file.write_all_at(bytes, 0)?;
        file.set_len(bytes.len() as u64)?;
        file.sync_data()
    }
}

impl HeightNote {
    pub fn new(fact: Fact) -> Arc<Self> {
        let height = Self::height_in(&fact).into();
        Arc::new(Self { height, has_begun: fact.bytes().is_some().into(), fact })
    }

    pub fn height_in(fact: &Fact) -> u32 {
        fact.bytes().and_then(|bytes| bytes.try_into().ok()).map_or(0, u32::from_le_bytes)
    }

    pub fn height(&self) -> u32 {
        self.height.load(Relaxed)
    }

    /// Follows the builder's best block. The note rises only if that `is_shared`: on the disk, with a peer linked.
    pub fn follow(self: &Arc<Self>, best_height: u32, is_shared: impl FnOnce() -> bool) {
        let before = self.height();
        let height = if best_height > before && !is_shared() { before } else { best_height };
        self.height.store(height, Relaxed);
        // A note that is too high would stop the next start, so only a rise may be late.
        if best_height > 0 && !self.has_begun.swap(true, Relaxed) || height < before {
            self.write();
        } else if height > before {
            let note = self.clone();
            tokio::task::spawn_blocking(move || note.write());
        }
    }

    fn write(&self) {
        self.fact.note(|| self.height().to_le_bytes());
    }
}
