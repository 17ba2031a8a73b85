//! A disk for tests to fail, and records to put on it.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};

use redb::{BackendError, StorageBackend};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Change;

/// A file in memory that can fail, and that knows what has been synced.
#[derive(Debug, Default)]
pub struct Disk(Mutex<DiskState>);

#[derive(Debug, Default)]
struct DiskState {
    cached: Vec<u8>,
    synced: Vec<u8>,
    /// How many more changes succeed before `failures` of them fail.
    fail_after: u32,
    failures: u32,
}

impl Disk {
    pub fn holding(bytes: Vec<u8>) -> Arc<Self> {
        let state = DiskState { cached: bytes.clone(), synced: bytes, ..DiskState::default() };
        Arc::new(Self(Mutex::new(state)))
    }

    pub fn fail(&self, after: u32, failures: u32) {
        let mut state = self.0.lock().unwrap();
        (state.fail_after, state.failures) = (after, failures);
    }

    pub fn failures_left(&self) -> u32 {
        self.0.lock().unwrap().failures
    }

    fn change(&self, change: impl FnOnce(&mut DiskState)) -> Result<(), BackendError> {
        let mut state = self.0.lock().unwrap();
        if state.fail_after == 0 && state.failures > 0 {
            state.failures -= 1;
            return Err(io::Error::from(ErrorKind::StorageFull).into());
        }
        state.fail_after = state.fail_after.saturating_sub(1);
        change(&mut state);
        Ok(())
    }

    /// What the next process would find if this one were killed now.
    pub fn after_kill(&self) -> Vec<u8> {
        self.0.lock().unwrap().cached.clone()
    }

    /// What was synced, and about half of the sectors written since.
    pub fn after_power_cut(&self, seed: u64) -> Vec<u8> {
        let state = self.0.lock().unwrap();
        let mut bytes = state.synced.clone();
        for (index, (old, new)) in bytes.chunks_mut(512).zip(state.cached.chunks(512)).enumerate() {
            if xxh3_64_with_seed(&index.to_le_bytes(), seed).is_multiple_of(2) {
                old.copy_from_slice(new);
            }
        }
        bytes
    }
}

impl StorageBackend for Disk {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.lock().unwrap().cached.len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let state = self.0.lock().unwrap();
        let bytes = state.cached.get(offset as usize..offset as usize + out.len());
        out.copy_from_slice(bytes.ok_or(io::Error::from(ErrorKind::UnexpectedEof))?);
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.change(|state| state.cached.resize(len as usize, 0))
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.change(|state| state.synced.clone_from(&state.cached))
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.change(|state| state.cached[offset as usize..][..data.len()].copy_from_slice(data))
    }
}

pub fn put(key: u64, len: usize) -> Change {
    (key, Some((0..len).map(|at| (at as u64 * 31 + key * 7) as u8).collect()))
}
