//! Failing disks, power cuts and damage, against a map of what was acknowledged.

use std::collections::BTreeMap;

use tempfile::TempDir;

use super::*;
use crate::saved::test_disk::{Disk, put};

/// A table on a [`Disk`], and what it has acknowledged.
struct Fixture {
    dir: TempDir,
    disk: Arc<Disk>,
    table: Table,
    saved: BTreeMap<u64, Vec<u8>>,
}

impl Fixture {
    fn new() -> Self {
        static EMPTY: std::sync::LazyLock<Vec<u8>> = std::sync::LazyLock::new(|| {
            let dir = tempfile::tempdir().unwrap();
            create(dir.path()).unwrap();
            fs::read(dir.path().join(DATABASE_FILE)).unwrap()
        });
        let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::holding(EMPTY.clone()));
        let (table, _) = Table::open_on(dir.path(), disk.clone()).unwrap();
        let mut fixture = Self { dir, disk, table, saved: BTreeMap::new() };
        for key in 0..12 {
            fixture.commit(&[put(key, 700)]).unwrap();
        }
        fixture
    }

    fn commit(&mut self, changes: &[Change]) -> Result<(), SavedError> {
        self.table.commit(changes.iter())?;
        self.saved = self.with(changes).into_iter().collect();
        Ok(())
    }

    /// The records as they would be after `changes`.
    fn with(&self, changes: &[Change]) -> Vec<Record> {
        let mut saved = self.saved.clone();
        for (key, bytes) in changes {
            match bytes {
                Some(bytes) => saved.insert(*key, bytes.clone()),
                None => saved.remove(key),
            };
        }
        saved.into_iter().collect()
    }

    /// What another process would read from a database file holding `bytes`.
    fn restart_on(&self, bytes: Vec<u8>) -> Result<Vec<Record>, SavedError> {
        let dir = tempfile::tempdir().unwrap();
        fs::copy(self.dir.path().join(ACKNOWLEDGED_FILE), dir.path().join(ACKNOWLEDGED_FILE))
            .unwrap();
        Table::open_on(dir.path(), Disk::holding(bytes)).map(|(_, records)| records)
    }

    /// Whether `bytes` are refused as damaged. If not, they must hold everything.
    fn is_refused(&self, bytes: Vec<u8>, what: &str) -> bool {
        match self.restart_on(bytes) {
            Ok(records) => assert!(records == self.with(&[]), "{what} went unnoticed"),
            Err(SavedError::Damaged { .. }) => return true,
            Err(error) => panic!("{what}: {error}"),
        }
        false
    }
}

/// A replacement, a write that grows the file, and one that lets it shrink again.
fn workload() -> [Vec<Change>; 4] {
    let replace = vec![put(20, 900), (3, None), put(4, 50)];
    [replace, vec![put(21, 1_500_000), (5, None)], vec![(21, None)], vec![put(22, 10)]]
}

/// Fails each step of each commit of the workload in turn, and shows `check` the outcome.
fn fail_every_step(failures: u32, check: impl Fn(&Fixture, &[Change], &str)) {
    let workload = workload();
    for (index, changes) in workload.iter().enumerate() {
        for step in 0.. {
            let mut fixture = Fixture::new();
            workload[..index].iter().for_each(|earlier| fixture.commit(earlier).unwrap());
            fixture.disk.fail(step, failures);
            let result = fixture.commit(changes);
            if fixture.disk.failures_left() == failures {
                assert!(step > 0 && result.is_ok());
                break;
            }
            let what = format!("commit {index} failing at step {step} with {result:?}");
            assert!(!matches!(result, Err(SavedError::Damaged { .. })), "{what}");
            check(&fixture, changes, &what);

            fixture.disk.fail(0, 0);
            fixture.commit(&[put(99, 100)]).expect(&what);
            assert!(!fixture.is_refused(fixture.disk.after_power_cut(0), &what));
        }
    }
}

#[test]
fn a_failed_write_leaves_no_trace_and_the_next_one_works() {
    fail_every_step(1, |fixture, _, what| {
        assert!(!fixture.is_refused(fixture.disk.after_kill(), what), "{what}");
        assert!(!fixture.is_refused(fixture.disk.after_power_cut(1), what), "{what}");
    });
}

#[test]
fn a_power_cut_keeps_all_of_a_write_or_none() {
    fail_every_step(u32::MAX, |fixture, changes, what| {
        for seed in 0..4 {
            let records = fixture.restart_on(fixture.disk.after_power_cut(seed)).expect(what);
            assert!(records == fixture.with(&[]) || records == fixture.with(changes), "{what}");
        }
    });
}

#[test]
fn a_flipped_bit_is_refused_or_harmless() {
    let fixture = Fixture::new();
    let bytes = fixture.disk.after_kill();
    let flipped = |at: usize, bit: usize| {
        let mut bytes = bytes.clone();
        bytes[at] ^= 1 << bit;
        fixture.is_refused(bytes, &format!("flipping bit {bit} of byte {at}"))
    };
    // The tenth byte says which commit is the last.
    let mut refused = (0..8).filter(|&bit| flipped(9, bit)).count();
    let used = (0..bytes.len()).filter(|&at| at < 320 || (at % 97 == 0 && bytes[at] != 0));
    refused += used.filter(|&at| flipped(at, at % 8)).count();
    assert!(refused > 50, "only {refused} flips hit anything");
}

#[test]
fn damage_to_the_last_commit_is_not_taken_for_a_torn_write() {
    let mut fixture = Fixture::new();
    fixture.commit(&[(50, Some(b"the last package".to_vec()))]).unwrap();
    let mut bytes = fixture.disk.after_kill();
    let at = bytes.windows(16).position(|window| window == b"the last package").unwrap();
    bytes[at] ^= 1;
    let error = fixture.restart_on(bytes).unwrap_err().to_string();
    assert!(error.contains("14 commits were acknowledged, but only 13 are intact"), "{error}");
}

#[test]
fn a_truncated_file_is_refused_or_whole() {
    let fixture = Fixture::new();
    let bytes = fixture.disk.after_kill();
    for len in (0..40).map(|step| step * 3_000).chain([bytes.len() / 2, bytes.len() - 1]) {
        let is_refused = fixture
            .is_refused(bytes[..len.min(bytes.len())].to_vec(), &format!("a length of {len}"));
        assert!(is_refused || len > 12 * 700);
    }
}

#[test]
fn bytes_after_the_end_are_ignored() {
    let fixture = Fixture::new();
    let bytes = [fixture.disk.after_kill(), vec![0xa5; 100]].concat();
    assert!(!fixture.is_refused(bytes, "appending"));
}

#[test]
fn a_missing_database_is_damage() {
    let fixture = Fixture::new();
    assert!(matches!(Table::open(fixture.dir.path()), Err(SavedError::Damaged { .. })));
}

#[test]
fn the_file_stops_growing_under_churn() {
    let mut fixture = Fixture::new();
    let mut lens = Vec::new();
    for round in 1..=300 {
        let added = (0..20).map(|at| put(round * 20 + at, 700));
        let removed = (0..20).map(|at| (round.saturating_sub(30) * 20 + at, None));
        fixture.table.commit(added.chain(removed).collect::<Vec<_>>().iter()).unwrap();
        lens.push(fixture.disk.len().unwrap());
    }
    assert!(lens[100..].iter().max() <= lens[..100].iter().max());
}
