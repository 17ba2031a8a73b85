//! Both stores, opened on files that were damaged, torn, truncated or swapped for older ones.

#[allow(dead_code, reason = "the store's own tests use the rest")]
#[path = "../../../crates/store/src/chain/tests/history.rs"]
mod history;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::path::Path;
use std::sync::{OnceLock, mpsc};

use ferro_chain::{ChainStore, StoreError};
use ferro_store::{DiskChainStore, Record, SavedError, SavedStore};
use history::History;
use tempfile::{TempDir, tempdir};

use crate::choices::Choices;

const SECTOR_BYTES: usize = 512;

/// A directory's files, by name.
type Files = BTreeMap<OsString, Vec<u8>>;

/// The store is refused as damaged, or has every record. Only if the note of what was
/// acknowledged is spoiled too may it pass for an earlier self.
pub(crate) fn saved(input: &[u8]) {
    static PASTS: OnceLock<(Vec<Files>, Vec<Vec<Record>>)> = OnceLock::new();
    let (images, states) = PASTS.get_or_init(saved_past);
    let mut choices = Choices(input);
    let last = choices.below(images.len());
    let files = spoiled(&images[..=last], &mut choices);
    let note = OsString::from("logged");
    let oldest = if files.get(&note) == images[last].get(&note) { last } else { 0 };
    let dir = write_files(&files);
    let store = match SavedStore::open(dir.path()) {
        Ok(opened) => opened,
        Err(error) => return assert!(matches!(error, SavedError::Damaged { .. }), "{error}"),
    };
    let mut records = store.reader().records().unwrap();
    assert!(states[oldest..=last].contains(&records), "wrong records");

    if commit(&store, u64::MAX, Some(vec![7; 5_000])).is_ok() {
        drop(store);
        records.push((u64::MAX, vec![7; 5_000]));
        assert!(SavedStore::open(dir.path()).unwrap().reader().records() == Ok(records));
    }
}

/// What a kill would leave after each of some commits, which make the log grow twice, and after a
/// clean stop.
fn saved_past() -> (Vec<Files>, Vec<Vec<Record>>) {
    let dir = tempdir().unwrap();
    let store = SavedStore::open(dir.path()).unwrap();
    let (mut images, mut states) = (vec![read_files(dir.path())], vec![Vec::new()]);
    let mut records = BTreeMap::new();
    for step in 1..24u64 {
        let bytes = (step % 5 != 0).then(|| vec![step as u8; (step * step * 170) as usize]);
        commit(&store, step % 13, bytes.clone()).unwrap();
        records.remove(&(step % 13));
        records.extend(bytes.map(|bytes| (step % 13, bytes)));
        images.push(read_files(dir.path()));
        states.push(records.clone().into_iter().collect());
    }
    drop(store);
    images.push(read_files(dir.path()));
    states.push(records.into_iter().collect());
    (images, states)
}

fn commit(store: &SavedStore, key: u64, bytes: Option<Vec<u8>>) -> Result<(), SavedError> {
    let (done, result) = mpsc::channel();
    store.write(vec![(key, bytes)], move |result| done.send(result).unwrap());
    result.recv().unwrap()
}

/// The store answers as some past commit did, once it is given the blocks that it says are lost. Or it
/// says that it is damaged, and then is at genesis.
pub(crate) fn chain(input: &[u8]) {
    static PASTS: [OnceLock<(History, Vec<Files>)>; 8] = [const { OnceLock::new() }; 8];
    let mut choices = Choices(input);
    let seed = choices.below(PASTS.len());
    let (history, images) = PASTS[seed].get_or_init(|| {
        let (dir, mut history) = (tempdir().unwrap(), History::new(seed as u64));
        let mut advance = |_| {
            // Closing the store each time ends its merges, so the files hold still.
            DiskChainStore::open(dir.path()).unwrap().commit(&history.next_commit()).unwrap();
            read_files(dir.path())
        };
        let images = (0..=seed).map(&mut advance).collect();
        (history, images)
    });
    let dir = write_files(&spoiled(images, &mut choices));
    let read_everything = || -> Result<usize, StoreError> {
        let store = DiskChainStore::open(dir.path()).expect("the disk itself works");
        let (commits, model) = history.model_of(&store.load()?);
        history.mend_and_compare(&store, &model).map(|_| commits)
    };
    if let Err(error) = read_everything() {
        assert!(matches!(error, StoreError::Damaged(_)), "{error}");
        assert_eq!(read_everything(), Ok(0));
    }
}

/// The last of `images` after a few mishaps.
fn spoiled(images: &[Files], choices: &mut Choices) -> Files {
    let mut files = images[images.len() - 1].clone();
    for _ in 0..choices.below(8) {
        let Some(name) = files.keys().nth(choices.below(files.len())).cloned() else { break };
        let old = choices.pick(images).and_then(|image| image.get(&name));
        let bytes = files.get_mut(&name).expect("it was just listed");
        // Most of a young database is zeros that nothing reads.
        let sectors = bytes.chunks(SECTOR_BYTES).enumerate();
        let used = sectors.filter(|(_, sector)| *sector != &[0; SECTOR_BYTES][..sector.len()]);
        let used: Vec<usize> = used.map(|(index, _)| index * SECTOR_BYTES).collect();
        let sector = used.get(choices.below(used.len())).copied().unwrap_or(0);
        match (choices.below(16), old) {
            (0, _) => _ = files.remove(&name),
            (1, Some(old)) => bytes.clone_from(old),
            (2, _) => bytes.resize(bytes.len() + (1 << choices.below(16)), choices.byte()),
            (3..6, Some(old)) => {
                let stale = bytes.iter_mut().zip(old).skip(sector);
                stale.take(SECTOR_BYTES << choices.below(6)).for_each(|(new, old)| *new = *old);
            }
            _ => {
                let at = sector + choices.below(SECTOR_BYTES.min(bytes.len() - sector));
                choices.damage(bytes, at);
            }
        }
    }
    files
}

fn read_files(dir: &Path) -> Files {
    let entries = fs::read_dir(dir).unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect()
}

fn write_files(files: &Files) -> TempDir {
    let dir = tempdir().unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
    dir
}
