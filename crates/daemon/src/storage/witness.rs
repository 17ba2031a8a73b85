//! What a node notes beside its key, because an emptied data directory looks like a new one.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::{fs, io};

/// The facts about one key on one network.
#[derive(Debug)]
pub(crate) struct Witness {
    /// It has saved something as a lone node. This holds the id of its store.
    pub records: Fact,
    /// It is a builder's, and the chain has begun. This holds its latest height.
    pub blocks: Fact,
}

/// A file that is made once, and counts whatever has become of its bytes.
#[derive(Debug)]
pub(crate) struct Fact {
    path: PathBuf,
    is_noted: AtomicBool,
    has_warned: AtomicBool,
}

/// Keeps a builder's height in its fact.
#[derive(Debug)]
pub(crate) struct HeightNote {
    /// Locked while the file is written.
    fact: Mutex<Fact>,
    height: AtomicU32,
}

impl HeightNote {
    pub fn new(fact: Fact) -> Arc<Self> {
        let bytes = fact.bytes().ok().and_then(|bytes| bytes.try_into().ok());
        Arc::new(Self { height: bytes.map_or(0, u32::from_le_bytes).into(), fact: fact.into() })
    }

    pub fn height(&self) -> u32 {
        self.height.load(Relaxed)
    }

    /// Only the first height is waited for, and synced. If a later one is lost, an old directory may go unnoticed.
    pub fn set(self: &Arc<Self>, height: u32) {
        match self.height.swap(height, Relaxed) {
            before if before == height => {}
            0 => self.write(),
            _ => {
                let note = self.clone();
                tokio::task::spawn_blocking(move || note.write());
            }
        }
    }

    fn write(&self) {
        let fact = self.fact.lock().expect("a panic ends the process");
        let bytes = self.height().to_le_bytes();
        fact.note(&bytes);
        let file = fs::File::options().write(true).open(&fact.path);
        _ = file.and_then(|file| file.write_all_at(&bytes, 0));
    }
}

impl Witness {
    pub fn beside(key_file: &Path, network_id: u64) -> Self {
        let fact = |name| {
            let path = key_file.with_added_extension(format!("{network_id:016x}.{name}"));
            Fact { is_noted: path.exists().into(), has_warned: false.into(), path }
        };
        Self { records: fact("had-records"), blocks: fact("had-blocks") }
    }
}

impl Fact {
    pub fn is_noted(&self) -> bool {
        self.is_noted.load(Relaxed)
    }

    pub fn bytes(&self) -> io::Result<Vec<u8>> {
        fs::read(&self.path)
    }

    /// Makes the file, unless it is there. If that fails, the next call tries again.
    pub fn note(&self, bytes: &[u8]) {
        if self.is_noted() {
            return;
        }
        match ferro_store::create_file(&self.path, bytes) {
            Ok(()) => self.is_noted.store(true, Relaxed),
            Err(_) if self.has_warned.swap(true, Relaxed) => {}
            Err(error) => tracing::warn!(
                path = ?self.path,
                %error,
                "cannot write beside the key, so an emptied data directory would pass for a new one"
            ),
        }
    }
}
