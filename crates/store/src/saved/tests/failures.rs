//! Disks that fail, and power that is cut, at every step.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

/// A replacement, a write that grows the file, one that starts another, and one that leaves most
/// of the log dead. Each is followed by whatever cleaning it calls for.
fn workload() -> [Vec<Change>; 5] {
    [
        vec![put(20, 900), (3, None), put(4, 50)],
        vec![put(21, 270_000), (5, None)],
        vec![put(22, 260_000), (23, Some(vec![0; 3_000]))],
        vec![(21, None), (22, None)],
        vec![put(24, 10)],
    ]
}

/// Fails each step of the workload in turn, and shows `check` the commit's changes and outcome.
fn fail_every_step(
    failures: u32,
    check: impl Fn(&mut Fixture, &[Change], &Result<(), Failure>, &str),
) {
    let workload = workload();
    for (index, changes) in workload.iter().enumerate() {
        for step in 0.. {
            let mut fixture = Fixture::new();
            for earlier in &workload[..index] {
                fixture.commit(earlier).and_then(|()| fixture.clean()).unwrap();
            }
            fixture.disk.fail(step, failures);
            let result = fixture.commit(changes);
            let cleaned = if result.is_ok() { fixture.clean().map(drop) } else { Ok(()) };
            if fixture.disk.failures_left() == failures {
                assert!(step > 0 && result.is_ok() && cleaned.is_ok());
                break;
            }
            let what = format!("commit {index} failing at step {step}: {result:?}, {cleaned:?}");
            assert!(!what.contains("Damaged"), "{what}");
            assert!(fixture.log.reader().records().expect(&what) == fixture.with(&[]), "{what}");
            check(&mut fixture, changes, &result, &what);

            fixture.disk.fail(0, 0);
            fixture.commit(&[put(99, 100)]).and_then(|()| fixture.clean()).expect(&what);
            assert!(!fixture.is_refused(fixture.disk.after_power_cut(0), &what), "{what}");
        }
    }
}

/// What a kill and some power cuts would leave.
fn crashes(disk: &Disk) -> impl Iterator<Item = Files> {
    (0..4).map(|seed| disk.after_power_cut(seed)).chain([disk.after_kill()])
}

#[test]
fn a_failed_write_leaves_no_trace_and_the_next_one_works() {
    fail_every_step(1, |fixture, _, result, what| {
        assert!(!matches!(result, Err(Failure::InDoubt(_))), "{what}");
        assert!(crashes(&fixture.disk).all(|files| !fixture.is_refused(files, what)), "{what}");
    });
}

#[test]
fn a_crash_keeps_all_of_a_write_or_none_and_only_one_in_doubt_can_return() {
    fail_every_step(u32::MAX, |fixture, changes, result, what| {
        let next = fixture.commit(&[put(98, 100)]);
        assert!(matches!(next, Err(Failure::Io(_))), "{what}, then {next:?}");
        let mut may_return = false;
        for files in crashes(&fixture.disk) {
            let records = restart(files).expect(what);
            assert!(records == fixture.with(&[]) || records == fixture.with(changes), "{what}");
            may_return |= records != fixture.with(&[]);
        }
        assert_eq!(matches!(result, Err(Failure::InDoubt(_))), may_return, "{what}");
    });
}

#[test]
fn a_write_that_could_not_be_taken_back_at_once_is_gone_after_a_clean_stop() {
    let mut doubts = 0;
    for len in [900, 300_000] {
        for step in 0.. {
            let mut fixture = Fixture::new();
            fixture.disk.fail(step, u32::MAX);
            let Err(failure) = fixture.commit(&[put(20, len)]) else { break };
            doubts += u32::from(matches!(failure, Failure::InDoubt(_)));
            fixture.disk.fail(0, 0);
            let saved = fixture.with(&[]);
            drop(fixture.log);
            assert!(crashes(&fixture.disk).all(|files| restart(files).unwrap() == saved), "{step}");
        }
    }
    assert_eq!(doubts, 2);
}

#[test]
fn the_head_of_a_torn_entry_does_not_revive_a_failed_one_of_its_length() {
    let mut fixture = Fixture::new();
    fixture.disk.fail(1, 1);
    fixture.commit(&[put(20, 900)]).unwrap_err();
    fixture.disk.fail(1, u32::MAX);
    fixture.commit(&[put(21, 900)]).unwrap_err();
    for seed in 0..50 {
        let records = restart(fixture.disk.after_power_cut(seed)).unwrap();
        assert!(records == fixture.with(&[]) || records == fixture.with(&[put(21, 900)]));
    }
}

#[test]
fn a_crash_while_the_store_is_made_leaves_one_that_opens() {
    for step in 0.. {
        let disk = Disk::default();
        disk.fail(step, u32::MAX);
        let started = Fixture::start(disk.clone());
        assert!(crashes(&disk).all(|files| restart(files).unwrap().is_empty()), "step {step}");
        if started.is_ok() {
            break;
        }
    }
}

/// Each life starts from what the last one's crash left, with failures of any length in between.
#[test]
fn nothing_acknowledged_is_lost_over_many_crashes() {
    for seed in 0..30 {
        let (mut rng, mut fixture) = (SmallRng::seed_from_u64(seed), Fixture::new());
        let mut in_doubt = Vec::new();
        for step in 0..300 {
            let what = format!("seed {seed}, step {step}");
            if rng.random_bool(0.2) {
                fixture.disk.fail(rng.random_range(0..90), rng.random_range(1..6));
                if rng.random() {
                    fixture.disk.fail(rng.random_range(0..5), rng.random_range(1..6));
                }
            }
            let change =
                |rng: &mut SmallRng| match (rng.random_range(0..40), rng.random_range(0..4)) {
                    (key, 0) => (key, None),
                    (key, 1) => (key, Some(vec![0; rng.random_range(0..3_000)])),
                    (key, _) => put(key, 1 << rng.random_range(0..16)),
                };
            let changes: Vec<_> = (0..rng.random_range(1..4)).map(|_| change(&mut rng)).collect();
            match fixture.commit(&changes) {
                Ok(()) => in_doubt.clear(),
                Err(Failure::InDoubt(_)) => in_doubt = changes,
                Err(failure) => assert!(matches!(failure, Failure::Io(_)), "{what}"),
            }
            if fixture.log.wants_cleaning() {
                let cleaned = fixture.log.clean(30_000);
                assert!(!matches!(cleaned, Err(Failure::Damaged(_))), "{what}");
            }
            if rng.random_bool(0.2) {
                let outcomes = [fixture.with(&[]), fixture.with(&std::mem::take(&mut in_doubt))];
                let disk = match rng.random() {
                    true => Disk::holding(fixture.disk.after_power_cut(rng.random())),
                    false => fixture.disk.clone(),
                };
                // A killed process runs no destructor.
                fixture.disk.fail(0, u32::MAX);
                drop(fixture);
                disk.fail(0, 0);
                fixture = Fixture::start(disk).expect(&what);
                assert!(outcomes.contains(&fixture.with(&[])), "{what}");
            }
        }
    }
}

#[test]
fn a_write_that_fails_although_it_reached_the_disk_is_in_doubt() {
    let mut fixture = Fixture::new();
    fixture.disk.fail_after_a_whole_write();
    assert!(matches!(fixture.commit(&[put(20, 900)]), Err(Failure::InDoubt(_))));
    assert!(restart(fixture.disk.after_power_cut(0)).unwrap() == fixture.with(&[put(20, 900)]));
}

#[test]
fn a_store_that_was_just_copied_into_place_outlasts_a_power_cut_once_it_is_open() {
    let disk = Disk::holding(several_segments().disk.after_kill());
    disk.forget_syncs();
    let mut fixture = Fixture::start(disk).unwrap();
    fixture.commit(&[put(30, 100)]).unwrap();
    assert!(crashes(&fixture.disk).all(|files| !fixture.is_refused(files, "a power cut")));
}

#[test]
fn a_read_only_disk_gives_its_records_and_takes_none() {
    let old = Fixture::new();
    let disk = Disk::holding(old.disk.after_kill());
    disk.set_read_only(true);
    let mut fixture = Fixture::start(disk).unwrap();
    assert!(fixture.saved == old.saved);
    assert!(matches!(fixture.commit(&[put(99, 700)]), Err(Failure::Io(_))));
}

/// Fills a disk with records, of which some are `ladders`. `test` gets a way to write, and the first key that is free.
fn on_a_full_disk(
    ladders: u64,
    test: impl FnOnce(&Disk, &dyn Fn(Vec<Change>, Vec<Record>) -> bool, u64),
) {
    let Fixture { disk, log, .. } = Fixture::new();
    disk.set_capacity(3 << 20);
    let (queue, writes) = mpsc::channel();
    let writer = thread::spawn(move || {
        run_writer((log, Default::default()), Spares::default(), &writes, drop)
    });
    let write = |changes, spares| {
        let (done, result) = mpsc::channel();
        let done = Box::new(move |result| done.send(result).unwrap());
        queue
            .send(Write {
                changes,
                spares,
                most_spares: ladders,
                is_ending: false,
                reading: 0,
                done,
            })
            .unwrap();
        result.recv().unwrap().is_ok()
    };
    let mut keys = 0..;
    for len in [20_000, 700, 1] {
        _ = keys.find(|key| !write(vec![put(*key, len)], Vec::new()));
    }
    test(&disk, &write, keys.start);
    drop(queue);
    writer.join().unwrap();
}

#[test]
fn a_full_disk_takes_deletions_and_then_records_again() {
    on_a_full_disk(0, |_, write, free_key| {
        let write = |changes| write(changes, Vec::new());
        let delete_all = || write((0..free_key).map(|key| (key, None)).collect());
        assert!(delete_all() || delete_all());
        // A step of cleaning comes between any two writes.
        assert!((0..1_000).any(|_| write(vec![put(0, 20_000)])));
    });
}

#[test]
fn a_full_disk_takes_a_climb_into_its_reserve_or_else_as_a_spare() {
    on_a_full_disk(1, |disk, write, _| {
        let climb = |rung: u8| write(vec![(1, Some(vec![rung; 50]))], vec![(1, vec![rung; 50])]);
        let spares = || Spares::read(&Disk::holding(disk.after_kill())).unwrap().records();
        assert!(climb(1) && spares().is_empty());

        disk.set_capacity(0);
        let first = (2..).map(|number: u32| number as u8).find(|rung| !climb(*rung)).unwrap();
        assert_eq!(spares(), [(1, vec![first; 50])]);
        assert!(!climb(!first));
        assert_eq!(spares(), [(1, vec![!first; 50])]);

        disk.set_capacity(30 << 20);
        assert!(climb(0) && spares().is_empty());
    });
}

/// These ladders climb together on a full disk until the log takes no more. Returns how many keep that last rung.
fn last_climbs_kept(ladders: u64, prepare: fn(&Disk)) -> u64 {
    let mut kept = 0;
    on_a_full_disk(ladders, |disk, write, free_key| {
        disk.count_names();
        prepare(disk);
        let climb = |rung: u8| {
            // Something else takes whatever is left lying.
            disk.leave_free(0);
            let notes: Vec<Record> =
                (0..ladders).map(|at| (free_key + at, vec![rung; 50])).collect();
            write(notes.iter().cloned().map(|(key, note)| (key, Some(note))).collect(), notes)
        };
        // The cleaning races with this thread, and can make room for hundreds of climbs.
        let rung = (1..).map(|number: u32| number as u8).find(|rung| !climb(*rung)).unwrap();
        let spares = Spares::read(&Disk::holding(disk.after_power_cut(0))).unwrap().records();
        kept = spares.iter().filter(|(_, note)| note[0] == rung).count() as u64;
    });
    kept
}

#[test]
fn many_climbs_on_a_full_disk_leave_room_for_the_names_of_later_ones() {
    assert_eq!(last_climbs_kept(1_000, |_| {}), 1_000);
}

#[test]
fn thousands_of_ladders_keep_their_rungs_on_a_full_disk() {
    assert_eq!(last_climbs_kept(3_000, |_| {}), 3_000);
}

#[test]
fn ladders_keep_their_rungs_on_a_full_disk_that_has_no_inode_either() {
    assert_eq!(last_climbs_kept(1_000, Disk::use_up_inodes), 1_000);
}

#[test]
fn ladders_keep_their_rungs_while_something_races_for_the_room_that_is_lent() {
    assert_eq!(last_climbs_kept(1_000, |disk| disk.let_a_filler_win_one_in(3)), 1_000);
    assert_eq!(last_climbs_kept(1_000, |disk| disk.let_a_filler_win_one_in(1)), 1_000);
}

#[test]
fn spares_without_a_name_outlast_restarts_and_lending_until_the_log_takes_their_keys() {
    let disk = Fixture::new().disk;
    disk.reserve(1 << 20).unwrap();
    disk.count_names();
    disk.let_a_filler_win_one_in(1);
    disk.leave_free(0);
    let notes = |rung: u8| Vec::from_iter((0..100).map(|key| (key, vec![rung; 50])));
    let found = || Spares::read(&Disk::holding(disk.after_power_cut(0))).unwrap().records();
    for rung in 1..4 {
        let mut spares = Spares::read(&disk).unwrap();
        (0..100).step_by(3).for_each(|key| spares.forget(key, &disk));
        spares.keep(notes(rung), &disk);

        // A new run lends a deletion all that it can.
        let (queue, writes) = mpsc::channel();
        let changes = vec![put(200, 2 << 20), (201, None)];
        for changes in [changes.clone(), changes] {
            let done = Box::new(drop);
            queue
                .send(Write {
                    changes,
                    spares: Vec::new(),
                    most_spares: 0,
                    is_ending: false,
                    reading: 0,
                    done,
                })
                .unwrap();
        }
        drop(queue);
        run_writer(
            (Fixture::start(disk.clone()).unwrap().log, Default::default()),
            spares,
            &writes,
            drop,
        );
        assert_eq!(found(), notes(rung));
    }
    let mut spares = Spares::read(&disk).unwrap();
    (0..100).for_each(|key| spares.forget(key, &disk));
    assert!(spares.pinned_bytes() == 0 && Spares::read(&disk).unwrap().records().is_empty());
}

#[test]
fn a_bad_sector_in_the_reserve_costs_only_the_spares_on_its_page() {
    let disk = Fixture::new().disk;
    disk.reserve(1 << 20).unwrap();
    disk.count_names();
    disk.leave_free(0);
    let notes = Vec::from_iter((0..100).map(|key| (key, vec![1; 50])));
    Spares::read(&disk).unwrap().keep(notes, &disk);
    let sound = Spares::read(&disk).unwrap();
    assert_eq!(sound.records().len(), 100);

    disk.spoil_reserve_at(5_000);
    let spoilt = Spares::read(&disk).unwrap();
    assert_eq!((spoilt.records().len(), spoilt.pinned_bytes()), (100 - 16, sound.pinned_bytes()));
}

#[test]
fn a_disk_that_was_read_only_gets_its_reserve_with_the_first_write_that_it_takes() {
    let (Fixture { disk, mut log, .. }, mut reserve) = (Fixture::new(), Reserve::default());
    disk.set_capacity(30 << 20);
    let free_bytes = disk.free_bytes().unwrap();
    disk.set_read_only(true);
    assert!(reserve.keep(&mut log, |log| log.commit(EntryBuilder::new())).is_err());
    disk.set_read_only(false);
    reserve.keep(&mut log, |log| log.commit(EntryBuilder::new())).unwrap();
    assert!(disk.free_bytes().unwrap() < free_bytes - (1 << 20));
}

#[test]
fn whatever_fills_the_disk_does_not_get_the_reserve_that_was_lent() {
    let Fixture { disk, mut log, .. } = Fixture::new();
    let mut reserve = Reserve::default();
    let draft_of = |(key, record): Change| {
        let mut draft = EntryBuilder::new();
        draft.push(key, record.as_deref());
        draft
    };
    disk.set_capacity(6 << 20);
    let mut keys = 100..;
    _ = keys
        .find(|key| reserve.keep(&mut log, |log| log.commit(draft_of(put(*key, 900)))).is_err());
    for key in (100..keys.start).rev().filter(|key| key % 4 > 0) {
        disk.leave_free(0);
        reserve.lend(&mut log, |log| log.commit(draft_of((key, None)))).unwrap();
    }
    while log.wants_cleaning() {
        disk.leave_free(0);
        reserve.lend(&mut log, |log| log.clean(CLEANING_BYTES).map(drop)).unwrap();
    }
}

#[test]
fn a_reserve_that_was_never_whole_is_all_there_for_deletions() {
    let mut fixture = Fixture::new();
    fixture.disk.set_capacity(200 << 10);
    assert!((100..10_000).any(|key| fixture.commit(&[put(key, 900)]).is_err()));
    let (Fixture { disk, mut log, .. }, mut reserve) = (fixture, Reserve::default());
    disk.set_capacity(30 << 20);
    disk.leave_free(256 << 10);
    assert!(reserve.keep(&mut log, |_| Ok(())).is_err());
    let mut draft = EntryBuilder::new();
    (0..2_000).for_each(|key| draft.push(key, None));
    reserve.lend(&mut log, |log| log.commit(draft.clone())).unwrap();
}
