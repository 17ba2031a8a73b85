//! Keeping what is intact of a damaged store.

use super::*;
use crate::checksum::append_checksum;
use crate::saved::log::NOTE_FILE;
use crate::saved::salvage::recall_unread;
use crate::saved::segment::Segment;

fn salvage(disk: &Disk) -> Result<Salvaged, Failure> {
    salvage_log(|| Ok(Box::new(disk.clone())), Path::new("test"), &[], |_| {})
}

/// Salvages `files`, and returns the keys of the fixture's records that they then lack.
fn lost_by(fixture: &Fixture, files: Files) -> Vec<u64> {
    let disk = Disk::holding(files);
    let salvaged = salvage(&disk).unwrap();
    let records = restart(disk.after_power_cut(0)).unwrap();
    assert_eq!(salvaged.kept, records.len());
    assert!(
        records
            .iter()
            .all(|(key, bytes)| fixture.saved.get(key).is_none_or(|saved| saved == bytes))
    );
    fixture
        .saved
        .keys()
        .copied()
        .filter(|key| records.iter().all(|record| record.0 != *key))
        .collect()
}

fn one_large_entry() -> Fixture {
    let mut fixture = Fixture::new();
    let changes = (20..40).map(|key| put(key, 300)).chain([(3, None), put(40, 300)]);
    fixture.commit(&Vec::from_iter(changes)).unwrap();
    fixture.commit(&[(5, None), put(41, 300)]).unwrap();
    fixture
}

/// What is left of [`one_large_entry`] if record 1 is damaged. The records that were deleted after it are back.
fn without_record_1(fixture: &Fixture) -> Vec<Record> {
    fixture.with(&[(1, None), put(3, 700), put(5, 700)])
}

/// Opens the store as a start does, and says whether it was found damaged.
fn start(disk: &Disk) -> (Result<Opened, Failure>, bool) {
    let mut is_damaged = false;
    let dir = || Ok(Box::new(disk.clone()) as _);
    (
        open_or_salvage_log(dir, Path::new("test"), (&[], NO_ENDINGS), |_| is_damaged = true),
        is_damaged,
    )
}

#[test]
fn a_deleted_record_is_kept_if_the_write_before_its_deletion_is_lost() {
    let mut fixture = Fixture::new();
    for change in [(2, None), (20, Some(b"the repeat of 7".to_vec())), (7, None)] {
        fixture.commit(&[change]).unwrap();
    }
    let mut files = fixture.disk.after_kill();
    let file = files.values_mut().next().unwrap();
    let repeat = file.windows(6).position(|bytes| bytes == b"repeat").unwrap();
    file[repeat] ^= 1;
    let disk = Disk::holding(files);
    salvage(&disk).unwrap();
    assert!(restart(disk.after_kill()).unwrap() == fixture.with(&[(20, None), put(7, 700)]));
}

#[test]
fn a_record_that_was_written_and_deleted_after_the_damage_stays_deleted() {
    let mut fixture = Fixture::new();
    for change in [(20, Some(b"unrelated".to_vec())), put(21, 300)] {
        fixture.commit(&[change]).unwrap();
    }
    fixture.commit(&[(21, None), (21, None)]).unwrap();
    let mut files = fixture.disk.after_kill();
    let file = files.values_mut().next().unwrap();
    let unrelated = file.windows(9).position(|bytes| bytes == b"unrelated").unwrap();
    file[unrelated] ^= 1;
    let disk = Disk::holding(files);
    salvage(&disk).unwrap();
    assert!(
        restart(disk.after_kill()).unwrap() == fixture.with(&[(20, None)]),
        "the withdrawn record is back"
    );
}

#[test]
fn a_start_gives_every_intact_record_wherever_its_salvage_fails() {
    let fixture = one_large_entry();
    let mut files = fixture.disk.after_kill();
    files.values_mut().next().unwrap()[1_000] ^= 1;
    let mut starts_in_place = 0;
    for step in 0.. {
        let disk = Disk::holding(files.clone());
        disk.fail(step, 1);
        let reader = match start(&disk) {
            (Ok(Opened::Sound(log)), true) => log.reader().clone(),
            (Ok(Opened::InPlace(reader, _)), true) => reader,
            // It could not open its files, and has not touched them.
            (Err(Failure::Io(_)), _) if disk.after_kill() == files => continue,
            _ => panic!("step {step}"),
        };
        assert!(reader.records().unwrap() == without_record_1(&fixture), "step {step}");
        starts_in_place += u32::from(reader.is_damaged());
        if disk.failures_left() > 0 {
            return assert!(starts_in_place > 0 && !reader.is_damaged());
        }
    }
}

#[test]
fn a_start_without_room_for_a_salvage_changes_nothing() {
    let fixture = one_large_entry();
    let mut files = fixture.disk.after_kill();
    files.values_mut().next().unwrap()[1_000] ^= 1;
    let disk = Disk::holding(files.clone());
    disk.leave_free(100_000);
    let (Ok(Opened::InPlace(reader, _)), true) = start(&disk) else { panic!() };
    assert!(reader.records().unwrap() == without_record_1(&fixture));
    assert!(disk.after_kill() == files);
}

#[test]
fn a_start_does_not_take_a_disk_that_is_away_for_a_damaged_one() {
    let files = Fixture::new().disk.after_kill();
    let disk = Disk::holding(files.clone());
    disk.set_unreadable(true);
    assert!(matches!(start(&disk), (Err(Failure::Io(_)), false)));
    assert!(disk.after_kill() == files);
}

#[test]
fn a_start_goes_on_without_an_unreadable_file_and_a_later_one_takes_it_back() {
    let fixture = several_segments();
    let files = fixture.disk.after_kill();
    for name in files.keys().filter(|name| *name != NOTE_FILE) {
        let (disk, mut others) = (Disk::holding(files.clone()), files.clone());
        others.remove(name);
        let lost = Vec::from_iter(lost_by(&fixture, others).into_iter().map(|key| (key, None)));
        disk.spoil_file(Some(name));
        let (Ok(Opened::Sound(log)), true) = start(&disk) else { panic!("{name}") };
        assert!(log.reader().records().unwrap() == fixture.with(&lost), "{name}");
        assert!(log.reader().position() > fixture.log.reader().position());
        Fixture { disk: disk.clone(), log, saved: BTreeMap::new() }.commit(&[put(99, 9)]).unwrap();

        recall_unread(&disk).unwrap();
        assert!(matches!(start(&disk), (Ok(Opened::Sound(_)), false)), "{name}");
        disk.spoil_file(None);
        recall_unread(&disk).unwrap();
        let (Ok(Opened::Sound(log)), true) = start(&disk) else { panic!("{name}") };
        assert!(log.reader().records().unwrap() == fixture.with(&[put(99, 9)]), "{name}");
    }
}

#[test]
fn a_segment_of_a_later_release_is_refused_and_left_alone() {
    let mut file = [b"ferro saved 9\n\0\0".as_slice(), &7u64.to_le_bytes()].concat();
    append_checksum(&mut file, 0, 0);
    let files = Files::from_iter([("0000000000000000.segment".into(), file)]);
    let disk = Disk::holding(files.clone());
    let (Err(failure), false) = start(&disk) else { panic!() };
    assert!(failure.detail().contains("later release"), "{failure:?}");
    assert!(salvage(&disk).is_err() && disk.after_kill() == files);
}

#[test]
fn a_flipped_bit_or_a_blank_sector_costs_only_the_records_that_it_is_in() {
    let fixture = one_large_entry();
    let spoiled = |spoil: &dyn Fn(&mut Vec<u8>)| {
        let mut files = fixture.disk.after_kill();
        spoil(files.values_mut().next().unwrap());
        lost_by(&fixture, files)
    };
    for at in (0..100).chain((100..16_500).step_by(61)) {
        let lost = spoiled(&|file| file[at] ^= 1 << (at % 8));
        assert!(lost.len() <= 1, "byte {at} cost {lost:?}");
    }
    for at in (0..16_500).step_by(512) {
        let lost = spoiled(&|file| file[at..at + 512].fill(0));
        assert!(lost.len() <= 3, "the sector at {at} cost {lost:?}");
    }
}

#[test]
fn a_salvage_names_what_is_lost_and_leaves_a_sound_store_alone() {
    let fixture = one_large_entry();
    let mut files = fixture.disk.after_kill();
    assert_eq!(salvage(&Disk::holding(files.clone())).unwrap().damage, [""; 0]);
    files.values_mut().next().unwrap()[1_000] ^= 1;
    let disk = Disk::holding(files);
    let Salvaged { kept, damage } = salvage(&disk).unwrap();
    assert!(
        kept == without_record_1(&fixture).len() && damage[1].contains("keys [1]"),
        "{damage:?}"
    );
    assert!(restart(disk.after_kill()).unwrap() == without_record_1(&fixture));
}

#[test]
fn a_copy_that_was_taken_while_the_store_was_written_is_salvaged() {
    let mut fixture = several_segments();
    let (mut files, copied) = (fixture.disk.after_kill(), fixture.with(&[]));
    fixture.commit(&[put(30, 400_000)]).unwrap();
    files.insert(NOTE_FILE.into(), fixture.disk.after_kill().remove(NOTE_FILE).unwrap());
    let disk = Disk::holding(files);
    assert!(!salvage(&disk).unwrap().damage.is_empty());
    assert!(restart(disk.after_kill()).unwrap() == copied);
}

#[test]
fn a_missing_file_costs_only_its_own_records() {
    let fixture = several_segments();
    let names = fixture.disk.after_kill().into_keys();
    let lost = names.flat_map(|name| {
        let mut files = fixture.disk.after_kill();
        files.remove(&name);
        lost_by(&fixture, files)
    });
    assert_eq!(lost.count(), fixture.saved.len());
}

#[test]
fn a_salvage_that_is_cut_short_can_be_done_again() {
    let fixture = one_large_entry();
    let mut files = fixture.disk.after_kill();
    files.values_mut().next().unwrap()[1_000] ^= 1;
    for step in 0.. {
        let disk = Disk::holding(files.clone());
        disk.fail(step, u32::MAX);
        let is_done = salvage(&disk).is_ok();
        let left = disk.after_power_cut(step.into());
        assert!(
            restart(left.clone()).ok().is_none_or(|records| records == without_record_1(&fixture))
        );
        assert_eq!(lost_by(&fixture, left), [1], "step {step}");
        if is_done {
            break;
        }
    }
}

#[test]
fn a_salvage_that_is_cut_short_keeps_the_secret_that_a_bad_header_has_lost() {
    let mut one_write = Fixture::start(Disk::default()).unwrap();
    one_write.commit(&Vec::from_iter((0..20).map(|key| put(key, 700)))).unwrap();
    for fixture in [one_large_entry(), one_write] {
        let mut files = fixture.disk.after_kill();
        files.values_mut().next().unwrap()[..512].fill(0);
        for step in 0.. {
            let disk = Disk::holding(files.clone());
            disk.fail(step, u32::MAX);
            let is_done = salvage(&disk).is_ok();
            for left in [disk.after_kill(), disk.after_power_cut(step.into())] {
                assert_eq!(lost_by(&fixture, left), [0], "step {step}");
            }
            if is_done {
                break;
            }
        }
    }
}

#[test]
fn the_file_of_an_earlier_try_does_not_lend_its_secret_to_a_bad_header() {
    let fixture = one_large_entry();
    let disk = Disk::holding(fixture.disk.after_kill());
    Segment::create(&disk, 1 << 20, 7).unwrap();
    let mut files = disk.after_kill();
    files.remove(NOTE_FILE);
    files.values_mut().next().unwrap()[..512].fill(0);
    assert_eq!(lost_by(&fixture, files), [0]);
}

#[test]
fn no_salvaged_store_opens_without_its_mark() {
    let mut files = one_large_entry().disk.after_kill();
    files.values_mut().next().unwrap()[1_000] ^= 1;
    let mark = (u64::MAX, Vec::new());
    let is_done = |step: u32| {
        let disk = Disk::holding(files.clone());
        disk.fail(step, u32::MAX);
        let dir = || Ok(Box::new(disk.clone()) as _);
        let is_done =
            salvage_log(dir, Path::new("test"), std::slice::from_ref(&mark), |_| {}).is_ok();
        let left = restart(disk.after_power_cut(step.into()));
        assert!(left.map_or(!is_done, |marks| marks.contains(&mark)), "step {step}");
        is_done
    };
    assert!((0..1_000).any(is_done));
}

/// A store whose last write holds the likeness of another record 0, as a stranger's transaction can.
fn with_a_forgery(mut fixture: Fixture) -> Fixture {
    let mut forged = [0u64.to_le_bytes().as_slice(), &14u32.to_le_bytes(), b"forged"].concat();
    append_checksum(&mut forged, 12, 0);
    fixture.commit(&[(20, Some([b"start", &forged[..]].concat())), put(21, 100)]).unwrap();
    fixture
}

/// The fixture's files, with a bit flipped this far before the record that holds the forgery.
fn spoiled_before_the_forgery(fixture: &Fixture, bytes_before: usize) -> Files {
    let mut files = fixture.disk.after_kill();
    let file = files.values_mut().next().unwrap();
    let start = file.windows(5).position(|window| window == b"start").unwrap();
    file[start - bytes_before] ^= 1;
    files
}

#[test]
fn a_salvage_looks_for_no_record_inside_one_whose_length_is_right() {
    let fixture = with_a_forgery(unsealed());
    assert_eq!(lost_by(&fixture, spoiled_before_the_forgery(&fixture, 0)), [20]);
}

#[test]
fn a_salvage_takes_no_record_from_inside_one_whose_length_is_damaged() {
    let fixture = with_a_forgery(Fixture::new());
    let mut files = spoiled_before_the_forgery(&fixture, 4);
    assert_eq!(lost_by(&fixture, files.clone()), [20]);
    files.values_mut().next().unwrap()[..32].fill(0);
    assert_eq!(lost_by(&fixture, files.clone()), [20], "without the header");
    files.remove(NOTE_FILE);
    assert_eq!(lost_by(&fixture, files), [20], "without the note too");
}

#[test]
fn a_store_of_one_write_outlasts_its_first_sector() {
    let mut fixture = Fixture::start(Disk::default()).unwrap();
    fixture.commit(&Vec::from_iter((0..20).map(|key| put(key, 700)))).unwrap();
    let mut files = fixture.disk.after_kill();
    files.values_mut().next().unwrap()[..512].fill(0);
    assert_eq!(lost_by(&fixture, files), [0]);
}

/// [`Fixture::new`], as the format before this one wrote it.
fn unsealed() -> Fixture {
    let mut file = [b"ferro saved 2\n\0\0".as_slice(), &7u64.to_le_bytes()].concat();
    append_checksum(&mut file, 0, 0);
    file.resize(64, 0);
    let files = Files::from_iter([("0000000000000000.segment".into(), file)]);
    let mut fixture = Fixture::start(Disk::holding(files)).unwrap();
    (0..12).for_each(|key| fixture.commit(&[put(key, 700)]).unwrap());
    fixture
}

#[test]
fn an_unsealed_store_is_sealed_by_cleaning_and_loses_nothing_at_any_step() {
    let old = with_a_forgery(unsealed());
    for step in 0.. {
        let mut fixture = Fixture::start(Disk::holding(old.disk.after_kill())).unwrap();
        fixture.disk.fail(step, u32::MAX);
        let is_done = fixture.clean().is_ok();
        let mut left = fixture.disk.after_power_cut(step.into());
        assert!(restart(left.clone()).unwrap() == old.with(&[]), "step {step}");
        if is_done {
            assert!(lost_by(&fixture, spoiled_before_the_forgery(&fixture, 4)) == [20]);
            break;
        }
        left.values_mut().next().unwrap()[..32].fill(0);
        assert_eq!(lost_by(&old, left), [0; 0], "step {step}, without a header");
    }
}

#[test]
fn sealing_leaves_a_nearly_full_disk_its_room() {
    let mut fixture = unsealed();
    fixture.commit(&Vec::from_iter((20..120).map(|key| put(key, 10_000)))).unwrap();
    fixture.disk.leave_free(600_000);
    _ = fixture.clean();
    assert_eq!(fixture.disk.free_bytes().unwrap(), 600_000);
    fixture.disk.set_capacity(4 << 20);
    fixture.clean().unwrap();
    assert!(fixture.log.reader().index().segments.iter().all(|segment| segment.is_sealed));
}
