//! The store against a map of what was acknowledged.

mod damage;
mod disk;
mod failures;
mod salvage;
mod shortages;
mod spared;
mod twins;
mod unstamped;

use std::collections::BTreeMap;

use self::disk::{Disk, Files};
use super::opening::open_log;
use super::twins::NO_ENDINGS;
use super::*;

/// A log on a [`Disk`], and what it has acknowledged.
struct Fixture {
    disk: Disk,
    log: Log,
    saved: BTreeMap<u64, Vec<u8>>,
}

impl Fixture {
    fn new() -> Self {
        let mut fixture = Self::start(Disk::default()).unwrap();
        (0..12).for_each(|key| fixture.commit(&[put(key, 700)]).unwrap());
        fixture
    }

    fn start(disk: Disk) -> Result<Self, Failure> {
        let log = open_log(Box::new(disk.clone()), Path::new("test"), is_ending)?;
        let saved = log.reader().records().unwrap().into_iter().collect();
        Ok(Self { disk, log, saved })
    }

    fn commit(&mut self, changes: &[Change]) -> Result<(), Failure> {
        let mut draft = EntryBuilder::new();
        changes.iter().for_each(|(key, record)| draft.push(*key, record.as_deref()));
        self.log.commit(draft)?;
        self.saved = self.with(changes).into_iter().collect();
        Ok(())
    }

    /// Returns the keys that it is told are lost.
    fn clean(&mut self) -> Result<Vec<u64>, Failure> {
        let mut lost = Vec::new();
        while self.log.wants_cleaning() {
            lost.extend(self.log.clean(4_000)?);
        }
        Ok(lost)
    }

    /// The records as they would be after `changes`.
    fn with(&self, changes: &[Change]) -> Vec<Record> {
        let mut saved = self.saved.clone();
        for (key, bytes) in changes {
            saved.remove(key);
            saved.extend(bytes.clone().map(|bytes| (*key, bytes)));
        }
        saved.into_iter().collect()
    }

    /// Whether `files` are refused as damaged. If not, they must hold everything.
    fn is_refused(&self, files: Files, what: &str) -> bool {
        match restart(files) {
            Ok(records) => assert!(records == self.with(&[]), "{what} went unnoticed"),
            Err(Failure::Damaged(_)) => return true,
            Err(error) => panic!("{what}: {error:?}"),
        }
        false
    }
}

/// Only the tests of twins write any.
fn is_ending(_: u64, record: &[u8]) -> bool {
    record.starts_with(b"ending")
}

/// Three segments, after others have been cleaned away.
fn several_segments() -> Fixture {
    let mut fixture = Fixture::new();
    for key in [20, 20, 20, 21, 22, 23] {
        fixture.commit(&[put(key, 150_000)]).and_then(|()| fixture.clean()).unwrap();
    }
    assert!(fixture.disk.after_kill().len() > 3);
    fixture
}

/// What another process would read from `files`.
fn restart(files: Files) -> Result<Vec<Record>, Failure> {
    Fixture::start(Disk::holding(files)).map(|fixture| fixture.with(&[]))
}

fn put(key: u64, len: usize) -> Change {
    (key, Some((0..len).map(|at| (at as u64 * 31 + key * 7) as u8).collect()))
}

#[test]
fn writes_finish_in_order_and_outlast_the_store() {
    let dir = tempfile::tempdir().unwrap();
    let store = SavedStore::open(dir.path()).unwrap();
    assert_eq!(store.reader().records().unwrap(), []);
    let (done, finished) = mpsc::channel();
    for key in 1..=500 {
        let (done, reader) = (done.clone(), store.reader());
        let changes = vec![(key, Some(vec![key as u8; 20_000])), (key - 1, None)];
        store.write(changes, move |result| {
            assert_eq!(reader.get(key - 1), Ok(None));
            done.send((key, result)).unwrap();
        });
    }
    drop((store, done));
    assert!(finished.iter().eq((1..=500).map(|key| (key, Ok(())))));
    let reader = SavedStore::open(dir.path()).unwrap().reader();
    assert_eq!(reader.records().unwrap(), [(500, vec![244; 20_000])]);
    assert!(reader.position() > 500 * 20_000);
}

#[test]
fn the_files_follow_the_records_that_are_left() {
    let mut fixture = Fixture::new();
    for round in 1..=300 {
        let added = (0..20).filter(|_| round <= 250).map(|at| put(round * 20 + at, 700));
        let removed = (1..20).map(|at| (round.saturating_sub(30) * 20 + at, None));
        fixture.commit(&added.chain(removed).collect::<Vec<_>>()).unwrap();
        fixture.clean().unwrap();
        let live: usize = fixture.saved.values().map(|bytes| bytes.len() + 20).sum();
        let files = fixture.disk.after_kill();
        let used: usize = files.values().map(Vec::len).sum();
        assert!(used < live * 3 / 2 + (300 << 10), "{used} bytes for {live} in round {round}");
        assert!(round % 10 != 0 || !fixture.is_refused(files, "cleaning"));
    }
    assert!(fixture.log.reader().records().unwrap() == fixture.with(&[]));
}

/// The main loop ends a slice of looks by what the chain's store says that it has waited.
#[test]
fn reading_a_record_counts_as_waiting_for_the_disk() {
    use ferro_chain::ChainStore;
    let (fixture, dir) = (Fixture::new(), tempfile::tempdir().unwrap());
    let chain = crate::DiskChainStore::open(dir.path()).unwrap();
    let before = chain.time_waited();
    (0..12).for_each(|key| assert!(fixture.log.reader().get(key).unwrap().is_some()));
    assert!(chain.time_waited() > before);
}
