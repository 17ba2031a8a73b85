//! Files that have changed since they were written.

use super::*;
use crate::saved::log::NOTE_FILE;

/// The files without the note, as the worst power cut would leave them.
fn without_note(fixture: &Fixture) -> Files {
    let mut files = fixture.disk.after_kill();
    files.insert(NOTE_FILE.into(), Vec::new());
    files
}

fn newest(files: &mut Files) -> &mut Vec<u8> {
    files.iter_mut().rfind(|(name, _)| name.ends_with(".segment")).unwrap().1
}

fn used_bytes(file: &[u8]) -> usize {
    file.iter().rposition(|byte| *byte != 0).unwrap() + 1
}

#[test]
fn a_flipped_bit_in_any_entry_is_refused_even_without_the_note() {
    let mut fixture = Fixture::new();
    fixture.commit(&[(50, Some(vec![0; 2_000])), put(51, 100)]).unwrap();
    let used = used_bytes(newest(&mut without_note(&fixture)));
    for at in (0..used).filter(|at| *at < 100 || at % 97 == 0 || *at > used - 2_200) {
        let mut files = without_note(&fixture);
        newest(&mut files)[at] ^= 1 << (at % 8);
        assert!(fixture.is_refused(files, "a flipped bit"), "byte {at}");
    }
}

#[test]
fn a_blanked_sector_is_refused_unless_it_is_of_the_last_entry_and_the_note_is_lost() {
    let mut fixture = Fixture::new();
    let last_entry = used_bytes(newest(&mut without_note(&fixture))).next_multiple_of(32);
    let before = fixture.with(&[]);
    fixture.commit(&[put(50, 3_000)]).unwrap();
    for at in (0..last_entry + 3_000).step_by(512) {
        let blank = |mut files| {
            newest(&mut files)[at..at + 512].fill(0);
            files
        };
        assert!(fixture.is_refused(blank(fixture.disk.after_kill()), "blanking"), "byte {at}");
        match restart(blank(without_note(&fixture))) {
            // The sector that the last two entries share takes the end of both.
            Ok(records) => assert!(at + 512 > last_entry && (at < last_entry || records == before)),
            Err(failure) => assert!(matches!(failure, Failure::Damaged(_)), "byte {at}"),
        }
    }
}

#[test]
fn a_truncated_file_is_refused_or_whole() {
    let fixture = Fixture::new();
    for len in (0..40).map(|step| step * 256).chain([100_000]) {
        let mut files = without_note(&fixture);
        newest(&mut files).truncate(len);
        assert!(fixture.is_refused(files, &format!("a length of {len}")) || len > 12 * 700);
    }
}

#[test]
fn bytes_after_the_end_are_ignored() {
    let fixture = Fixture::new();
    let mut files = fixture.disk.after_kill();
    newest(&mut files).extend([0xa5; 100]);
    assert!(!fixture.is_refused(files, "appending"));
}

#[test]
fn a_missing_segment_is_damage_even_after_a_power_cut() {
    for fixture in [Fixture::new(), several_segments()] {
        let names = fixture.disk.after_kill().into_keys().filter(|name| name != NOTE_FILE);
        for (name, seed) in names.flat_map(|name| (0..4).map(move |seed| (name.clone(), seed))) {
            let mut files = fixture.disk.after_power_cut(seed);
            files.remove(&name);
            assert!(fixture.is_refused(files, &name), "{name}");
        }
    }
}

#[test]
fn a_segment_from_another_store_is_damage() {
    let (fixture, mut other) = (several_segments(), several_segments().disk.after_kill());
    let mut files = fixture.disk.after_kill();
    std::mem::swap(newest(&mut files), newest(&mut other));
    assert!(fixture.is_refused(files, "a foreign segment"));
}

/// What a start finds after a power cut, and whether it reports damage.
fn salvaged(fixture: &Fixture) -> (Vec<Record>, bool) {
    let (disk, mut is_damaged) = (Disk::holding(fixture.disk.after_power_cut(0)), false);
    let dir = || Ok(Box::new(disk.clone()) as _);
    let opened =
        open_or_salvage_log(dir, Path::new("test"), (&[], NO_ENDINGS), |_| is_damaged = true);
    let Ok(Opened::Sound(log)) = opened else { panic!() };
    (log.reader().records().unwrap(), is_damaged)
}

#[test]
fn damage_while_the_store_is_open_is_neither_read_nor_copied() {
    // A read meets it, or cleaning does, or the check of the log's last bytes.
    for (key, is_read, dead_bytes) in [(0, true, 0), (0, false, 100_000), (11, false, 0)] {
        let mut fixture = Fixture::new();
        let (name, bytes) = fixture.disk.after_kill().pop_first().unwrap();
        let at = if key == 0 { 200 } else { used_bytes(&bytes) - 16 };
        let file = fixture.disk.open(&name).unwrap();
        file.write(at as u64, b"spoiled").and_then(|()| file.sync()).unwrap();
        if is_read {
            assert!(matches!(fixture.log.reader().get(key), Err(SavedError::Damaged { .. })));
        }
        assert_eq!(fixture.log.reader().get(1), Ok(put(1, 700).1));
        fixture.commit(&[put(20, dead_bytes), put(20, 100)]).unwrap();
        assert_eq!(fixture.clean().unwrap(), [key]);
        fixture.commit(&[put(21, 100)]).unwrap();
        assert!(fixture.log.reader().is_damaged());
        assert!(salvaged(&fixture) == (fixture.with(&[(key, None)]), true));

        fixture.commit(&[(key, put(key, 700).1.filter(|_| is_read))]).unwrap();
        assert_eq!(fixture.clean().unwrap(), [0; 0]);
        assert!(!fixture.log.reader().is_damaged());
        assert!(salvaged(&fixture) == (fixture.with(&[]), false));
    }
}

#[test]
fn nothing_is_acknowledged_once_a_copy_has_been_written_over_the_files() {
    for (later_bytes, is_foreign) in [(100, false), (400_000, false), (100, true)] {
        let mut fixture = Fixture::new();
        let copy = if is_foreign { Fixture::new().disk } else { fixture.disk.clone() }.after_kill();
        (20..22).for_each(|key| fixture.commit(&[put(key, later_bytes)]).unwrap());
        for (name, bytes) in copy {
            fixture.disk.open(&name).unwrap().write(0, &bytes).unwrap();
        }
        assert!(matches!(fixture.commit(&[put(30, 100)]), Err(Failure::Damaged(_))));
        assert!(fixture.log.reader().is_damaged());
    }
}

#[test]
fn nothing_is_acknowledged_in_vain_once_cleaning_has_met_damage() {
    for failing_step in 0.. {
        let mut fixture = Fixture::new();
        let name = fixture.disk.after_kill().into_keys().next().unwrap();
        fixture.commit(&[put(20, 100_000), (20, None), (0, None)]).unwrap();
        fixture.log.clean(0).unwrap();
        let file = fixture.disk.open(&name).unwrap();
        file.write(200, b"spoiled").and_then(|()| file.sync()).unwrap();
        fixture.disk.fail(failing_step, 1);
        let is_mended_at_once = fixture.clean().is_ok();
        let has_failed = fixture.disk.failures_left() == 0;
        fixture.disk.fail(0, 0);
        fixture.commit(&[put(21, 100)]).unwrap();
        let cuts = (0..8).map(|seed| fixture.disk.after_power_cut(seed));
        for files in cuts.chain([fixture.disk.after_kill()]) {
            assert!(!fixture.is_refused(files, "mending"), "{failing_step}");
        }
        if !has_failed {
            return assert!(is_mended_at_once);
        }
    }
}

#[test]
fn nothing_is_given_up_or_acknowledged_in_vain_while_no_record_can_be_read() {
    let mut fixture = Fixture::new();
    fixture.disk.set_unreadable(true);
    assert!(matches!(fixture.log.reader().get(0), Err(SavedError::Io { .. })));
    for key in 20..24 {
        _ = fixture.commit(&[put(key, 100)]);
        assert!(fixture.clean().is_err() && fixture.log.reader().is_damaged());
        assert!(salvaged(&fixture) == (fixture.with(&[]), false));
    }
    fixture.disk.set_unreadable(false);
    fixture.commit(&[put(30, 100)]).unwrap();
    assert!(fixture.clean().unwrap().is_empty() && !fixture.log.reader().is_damaged());
    assert!(salvaged(&fixture) == (fixture.with(&[]), false));
}

#[test]
fn records_that_stay_unreadable_on_a_disk_that_works_are_reported_as_lost() {
    let mut fixture = Fixture::new();
    fixture.disk.spoil_file(fixture.disk.after_kill().keys().next().map(String::as_str));
    assert!(fixture.log.reader().get(0).is_err() && fixture.clean().is_err());
    fixture.commit(&[put(20, 100)]).unwrap();
    assert_eq!(fixture.clean().unwrap(), Vec::from_iter(0..12));
    assert_eq!(fixture.log.reader().get(20), Ok(put(20, 100).1));
}

#[test]
#[should_panic(expected = "known bug zeroed-sectors-go-unseen")]
fn the_last_write_is_missed_if_the_disk_zeroes_it_and_the_power_fails() {
    let mut fixture = Fixture::new();
    let before = fixture.disk.after_kill();
    fixture.commit(&[put(50, 3_000)]).unwrap();
    // The disk has lost the synced sectors, and the note was not synced yet.
    let is_seen = matches!(restart(before), Err(Failure::Damaged(_)));
    assert!(is_seen, "known bug zeroed-sectors-go-unseen");
}
