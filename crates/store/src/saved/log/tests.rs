//! The log's share of failing disks, power cuts and damage. The table's tests have the rest.

use tempfile::TempDir;

use super::*;
use crate::saved::test_disk::{Disk, put};

/// A table and its log, each on a [`Disk`], and what they have acknowledged.
struct Fixture {
    dir: TempDir,
    disks: [Arc<Disk>; 2],
    log: LoggedTable,
    saved: BTreeMap<u64, Vec<u8>>,
}

impl Fixture {
    fn new() -> Self {
        static EMPTY: std::sync::LazyLock<[Vec<u8>; 2]> = std::sync::LazyLock::new(|| {
            let dir = tempfile::tempdir().unwrap();
            drop(LoggedTable::open(dir.path()).unwrap());
            ["packages.redb", LOG_FILE].map(|name| fs::read(dir.path().join(name)).unwrap())
        });
        let (dir, disks) = (tempfile::tempdir().unwrap(), EMPTY.clone().map(Disk::holding));
        let (log, _) = open(dir.path(), disks.clone()).unwrap();
        let mut fixture = Self { dir, disks, log, saved: BTreeMap::new() };
        (0..12).for_each(|key| fixture.commit(&[put(key, 700)]).unwrap());
        fixture
    }

    fn commit(&mut self, changes: &[Change]) -> Result<(), SavedError> {
        self.log.commit(changes.to_vec())?;
        self.saved = self.with(changes).into_iter().collect();
        Ok(())
    }

    fn with(&self, changes: &[Change]) -> Vec<Record> {
        let mut saved = self.saved.clone();
        for (key, bytes) in changes {
            saved.remove(key);
            saved.extend(bytes.clone().map(|bytes| (*key, bytes)));
        }
        saved.into_iter().collect()
    }

    /// What another process would read, if each file held what `view` makes of its disk.
    fn restart(&self, view: impl Fn(&Disk) -> Vec<u8>) -> Result<Vec<Record>, SavedError> {
        self.restart_on(self.disks.each_ref().map(|disk| view(disk)), true)
    }

    fn restart_on(&self, files: [Vec<u8>; 2], has_note: bool) -> Result<Vec<Record>, SavedError> {
        let dir = tempfile::tempdir().unwrap();
        if has_note {
            fs::copy(self.dir.path().join(NOTE_FILE), dir.path().join(NOTE_FILE)).unwrap();
        }
        open(dir.path(), files.map(Disk::holding)).map(|(_, records)| records)
    }
}

fn open(
    path: &Path,
    [table, log]: [Arc<Disk>; 2],
) -> Result<(LoggedTable, Vec<Record>), SavedError> {
    LoggedTable::open_on(path, Table::open_on(path, table)?, log)
}

/// Fails each step, on either disk, of commits that append, overflow the log and use it again.
fn fail_every_step(failures: u32, check: impl Fn(&mut Fixture, &[Change], &str)) {
    let workload = [
        vec![put(20, 900), (3, None), put(4, 50)],
        vec![put(21, LOG_BYTES - 4_000), (5, None)],
        vec![(21, None), put(22, 3_000)],
    ];
    for (index, disk) in (0..workload.len()).flat_map(|index| [(index, 0), (index, 1)]) {
        for step in 0.. {
            let mut fixture = Fixture::new();
            workload[..index].iter().for_each(|earlier| fixture.commit(earlier).unwrap());
            fixture.disks[disk].fail(step, failures);
            let result = fixture.commit(&workload[index]);
            if fixture.disks[disk].failures_left() == failures {
                assert_eq!(result, Ok(()));
                break;
            }
            let what = format!("commit {index} failing at step {step} with {result:?}");
            check(&mut fixture, &workload[index], &what);

            fixture.disks[disk].fail(0, 0);
            fixture.commit(&[put(99, 100)]).expect(&what);
            let records = fixture.restart(|disk| disk.after_power_cut(0)).expect(&what);
            assert!(records == fixture.with(&[]), "{what}");
        }
    }
}

#[test]
fn a_failed_write_leaves_no_trace_and_the_next_one_works() {
    fail_every_step(1, |fixture, _, what| {
        assert!(fixture.restart(Disk::after_kill).expect(what) == fixture.with(&[]), "{what}");
        let records = fixture.restart(|disk| disk.after_power_cut(1)).expect(what);
        assert!(records == fixture.with(&[]), "{what}");
    });
}

#[test]
fn a_power_cut_keeps_all_of_a_write_or_none() {
    fail_every_step(u32::MAX, |fixture, changes, what| {
        // While a failed commit cannot be taken back, nothing may be acknowledged that it would void.
        let _ = fixture.commit(&[put(98, 100)]);
        let cuts = (0..4).map(|seed| fixture.restart(|disk| disk.after_power_cut(seed)));
        for records in cuts.chain([fixture.restart(Disk::after_kill)]) {
            let records = records.expect(what);
            let outcomes =
                [fixture.with(&[]), fixture.with(changes), fixture.with(&[put(98, 100)])];
            assert!(outcomes.contains(&records), "{what}");
        }
    });
}

#[test]
fn damage_to_any_entry_is_refused() {
    let fixture = Fixture::new();
    let last_entry = fixture.log.end - (fixture.log.end - HEAD_BYTES) / 12;
    for at in (0..fixture.log.end).filter(|at| *at < 48 || at % 97 == 0) {
        let mut files = fixture.disks.each_ref().map(|disk| disk.after_kill());
        files[1][at] ^= 1 << (at % 8);
        // A power cut may lose the note, which only the last entry depends on.
        let result = fixture.restart_on(files, at >= last_entry);
        assert!(matches!(result, Err(SavedError::Damaged { .. })), "byte {at}");
    }
}

#[test]
fn a_short_or_missing_log_is_damage() {
    let dir = tempfile::tempdir().unwrap();
    drop(LoggedTable::open(dir.path()).unwrap());
    let is_damaged = || matches!(LoggedTable::open(dir.path()), Err(SavedError::Damaged { .. }));
    fs::write(dir.path().join(LOG_FILE), [0; 100]).unwrap();
    assert!(is_damaged());
    fs::remove_file(dir.path().join(LOG_FILE)).unwrap();
    assert!(is_damaged());
}

#[test]
fn old_entries_do_not_return_when_the_file_is_used_again() {
    let mut fixture = Fixture::new();
    for round in 0..150 {
        fixture.commit(&[put(round + 20, 9_000), (round + 10, None)]).unwrap();
        assert!(fixture.restart(Disk::after_kill).unwrap() == fixture.with(&[]), "round {round}");
    }
}

#[test]
fn the_head_of_a_torn_entry_does_not_revive_a_failed_one_of_its_length() {
    let mut fixture = Fixture::new();
    fixture.disks[1].fail(1, 1);
    fixture.commit(&[put(20, 900)]).unwrap_err();
    let mut files = fixture.disks.each_ref().map(|disk| disk.after_kill());
    let next = fixture.log.encode(&[put(21, 900)]).unwrap();
    files[1][fixture.log.end..][..HEAD_BYTES].copy_from_slice(&next[..HEAD_BYTES]);
    assert!(fixture.restart_on(files, true).unwrap() == fixture.with(&[]));
}

#[test]
fn a_write_that_could_not_be_taken_back_at_once_is_gone_after_a_clean_stop() {
    for (disk, len) in [(0, LOG_BYTES), (1, 900)] {
        for step in 0.. {
            let mut fixture = Fixture::new();
            fixture.disks[disk].fail(step, u32::MAX);
            if fixture.commit(&[put(20, len)]).is_ok() {
                break;
            }
            fixture.disks[disk].fail(0, 0);
            let saved = fixture.with(&[]);
            drop(fixture.log);
            let (_, records) = open(fixture.dir.path(), fixture.disks).unwrap();
            assert!(records == saved, "disk {disk} failing from step {step}");
        }
    }
}

#[test]
fn a_write_that_a_crash_could_bring_back_is_said_to_be_in_doubt() {
    for (disk, len) in [(0, LOG_BYTES), (1, 900)] {
        let mut doubts = 0;
        for step in 0.. {
            let mut fixture = Fixture::new();
            fixture.disks[disk].fail(step, u32::MAX);
            let Err(error) = fixture.commit(&[put(20, len)]) else { break };
            let next = fixture.commit(&[put(21, len)]);
            assert!(matches!(next, Err(SavedError::Io { .. })), "{next:?}");

            let is_back = |records: Result<_, _>| records != Ok(fixture.with(&[]));
            let cuts = (0..4).map(|seed| fixture.restart(|disk| disk.after_power_cut(seed)));
            let may_be_back = cuts.chain([fixture.restart(Disk::after_kill)]).any(is_back);
            let is_in_doubt = matches!(error, SavedError::InDoubt { .. });
            assert_eq!(is_in_doubt, may_be_back, "disk {disk} failing from step {step}");
            doubts += u32::from(is_in_doubt);
        }
        assert!(doubts > 0);
    }
}

#[test]
fn deletions_do_not_pile_up_for_one_long_commit_of_the_table() {
    let mut fixture = Fixture::new();
    for first in (0..2_000).step_by(100) {
        let deletions: Vec<Change> = (first..first + 100).map(|key| (key, None)).collect();
        fixture.commit(&deletions).unwrap();
        assert!(count_deletions(&fixture.log.logged) <= MAX_DELETIONS);
    }
    assert_eq!(fixture.log.table.commits(), Fixture::new().log.table.commits() + 6);
}
