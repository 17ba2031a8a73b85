//! How far a key's store or group has got, kept beside the key so that it outlasts the data directory.
//!
//! It accuses a directory that lacks as much, and never vouches for one: it may be an old copy itself. It is written
//! after the store or the commit, and seldom synced, so a kill or a power cut can leave it behind, and never ahead.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

use ferro_chain::hashing::sha256;
use ferro_node::{GroupReach, LogReach, Loss, StoreId};
use ferro_wire::{Reader, WireError, Writer};

use super::Reach;

const CHECKSUM_BYTES: usize = 8;
/// Each mark's code is its place here. Append only.
const LOSSES: [Option<Loss>; 4] =
    [None, Some(Loss::Damaged), Some(Loss::Missing), Some(Loss::Replaced)];

/// The file, which counts whatever has become of its bytes.
#[derive(Debug, Default)]
pub(crate) struct StoreWitness {
    path: PathBuf,
    /// What it said at the start.
    pub found: Option<Testimony>,
    state: Mutex<State>,
}

/// What the file says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Testimony {
    /// Only that there was a store, since it is damaged, cannot be kept up to date, or is of an earlier release.
    Vague(Option<StoreId>),
    Lone(StoreId, Reach),
    Member(GroupReach),
}

#[derive(Debug, Default)]
struct State {
    file: Option<File>,
    written: Option<Testimony>,
    has_warned: bool,
}

impl StoreWitness {
    /// `had_records` is what d8508d99 kept in its place.
    pub(super) fn at(path: PathBuf, had_records: Option<Vec<u8>>) -> Self {
        let file = File::options().write(true).open(&path).ok();
        let read = || Testimony::decode(&fs::read(&path).ok()?).ok();
        let found = match path.exists().then(read) {
            None => had_records.map(|id| Testimony::Vague(id.try_into().ok().map(StoreId))),
            Some(Some(said)) if file.is_some() => Some(said),
            Some(said) => Some(Testimony::Vague(said.and_then(Testimony::store_id))),
        };
        Self { path, found, state: State { file, ..State::default() }.into() }
    }

    /// Has the file say this. If that fails, the next call tries again.
    pub fn write(&self, said: Testimony) {
        let mut state = self.state();
        if state.written == Some(said) {
            return;
        }
        let bytes = said.encode();
        let written = match &state.file {
            Some(file) => file.write_all_at(&bytes, 0),
            None => self.create(&bytes).map(|file| state.file = Some(file)),
        };
        match written {
            Ok(()) => state.written = Some(said),
            Err(_) if std::mem::replace(&mut state.has_warned, true) => {}
            Err(error) => tracing::warn!(
                path = ?self.path,
                %error,
                "cannot write beside the key, so an emptied or old data directory could pass for a sound one"
            ),
        }
    }

    /// Call it once the store no longer includes what the file said before.
    pub fn sync(&self) {
        // No write of the store waits for this one.
        let file = self.state().file.as_ref().map(File::try_clone);
        _ = file.map(|file| file?.sync_data());
    }

    fn create(&self, bytes: &[u8]) -> io::Result<File> {
        if !self.path.exists() {
            ferro_store::create_file(&self.path, bytes)?;
        }
        let file = File::options().write(true).open(&self.path)?;
        file.write_all_at(bytes, 0).map(|()| file)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

impl Testimony {
    pub fn store_id(self) -> Option<StoreId> {
        match self {
            Self::Vague(id) => id,
            Self::Lone(id, _) => Some(id),
            Self::Member(_) => None,
        }
    }

    /// It is written over the last one, whose end may stay behind it.
    fn encode(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        match self {
            Self::Vague(_) => unreachable!("it is never written"),
            Self::Lone(id, at) => bytes.flag(false).bytes(&id.0).u64(at.run).u64(at.position),
            Self::Member(seen) => write_loss(seen.reach.write(bytes.flag(true)), seen.loss),
        };
        bytes.extend_from_slice(&sha256(&[&bytes])[..CHECKSUM_BYTES]);
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let mut reader = Reader::new(bytes);
        let said = if reader.flag()? {
            let reach = LogReach::read(&mut reader)?;
            Self::Member(GroupReach { reach, loss: read_loss(&mut reader)? })
        } else {
            let id = StoreId(reader.array()?);
            Self::Lone(id, Reach { run: reader.u64()?, position: reader.u64()? })
        };
        bytes.starts_with(&said.encode()).then_some(said).ok_or(WireError::Invalid("checksum"))
    }
}

pub(super) fn write_loss(bytes: &mut Vec<u8>, loss: Option<Loss>) -> &mut Vec<u8> {
    bytes.u8(LOSSES.iter().position(|it| *it == loss).expect("each has a code") as u8)
}

pub(super) fn read_loss(reader: &mut Reader<'_>) -> Result<Option<Loss>, WireError> {
    LOSSES.get(usize::from(reader.u8()?)).copied().ok_or(WireError::Invalid("loss"))
}
