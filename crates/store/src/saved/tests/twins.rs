//! Endings outlast a bad sector, wherever it is.

use super::*;
use crate::saved::twins::APART_BYTES;

fn ending(key: u64) -> Change {
    (key, Some([b"ending".as_slice(), &key.to_le_bytes(), &[7; 90]].concat()))
}

fn settle(fixture: &mut Fixture) {
    while !fixture.log.write_twins(2_000).unwrap() {}
}

/// Zeroes or flips each stretch of each segment in turn, and returns how often a salvage then lacks an ending.
fn losses(fixture: &Fixture) -> usize {
    let (files, mut losses) = (fixture.disk.after_kill(), 0);
    for (name, bytes) in files.iter().filter(|file| file.0.ends_with(".segment")) {
        let used = bytes.iter().rposition(|byte| *byte != 0).unwrap();
        for (at, len) in (0..used).step_by(1_531).flat_map(|at| [(at, 1), (at, APART_BYTES)]) {
            let mut files = files.clone();
            let harmed = files.get_mut(name).unwrap()[at..].iter_mut().take(len);
            harmed.for_each(|byte| *byte = if len == 1 { *byte ^ 4 } else { 0 });
            let disk = Disk::holding(files);
            salvage_log(|| Ok(Box::new(disk.clone())), Path::new("test"), &[], |_| {}).unwrap();
            let left = BTreeMap::from_iter(restart(disk.after_kill()).unwrap());
            let mut endings = fixture.saved.iter().filter(|(key, bytes)| is_ending(**key, bytes));
            losses += usize::from(endings.any(|(key, bytes)| left.get(key) != Some(bytes)));
        }
    }
    losses
}

#[test]
fn no_bad_sector_takes_an_ending_before_or_after_cleaning() {
    let mut fixture = Fixture::new();
    for key in 100..130 {
        fixture.commit(&[ending(key), put(key + 100, 300)]).unwrap();
    }
    assert!(losses(&fixture) > 0, "the control");
    settle(&mut fixture);
    assert_eq!(losses(&fixture), 0);
    let first_position = fixture.log.reader().position();
    while fixture.log.reader().index().segments[0].start < first_position {
        fixture.commit(&[put(20, 40_000)]).and_then(|()| fixture.clean()).unwrap();
    }
    assert!(!fixture.log.wants_twins());
    assert_eq!(losses(&fixture), 0);
}

#[test]
fn a_start_gives_a_twin_only_to_the_endings_that_lack_one() {
    let mut fixture = Fixture::new();
    // Two copies that are neighbours are no twins.
    fixture.commit(&[ending(100), ending(100)]).unwrap();
    let mut fixture = Fixture::start(Disk::holding(fixture.disk.after_kill())).unwrap();
    assert!(fixture.log.wants_twins());
    settle(&mut fixture);
    assert_eq!(losses(&fixture), 0);
    assert!(!Fixture::start(Disk::holding(fixture.disk.after_kill())).unwrap().log.wants_twins());
}

#[test]
fn a_twin_never_takes_the_place_of_what_has_its_key_since() {
    let mut fixture = Fixture::new();
    fixture.commit(&[ending(100), ending(101), ending(102)]).unwrap();
    fixture.commit(&[put(100, 50), (101, None)]).unwrap();
    settle(&mut fixture);
    assert!(!fixture.is_refused(fixture.disk.after_kill(), "a twin"));
}

#[test]
fn cleaning_comes_to_an_end_in_a_store_of_nothing_but_endings() {
    let mut fixture = Fixture::new();
    fixture.commit(&Vec::from_iter((100..20_000).map(ending))).unwrap();
    while !fixture.log.write_twins(CLEANING_BYTES as usize).unwrap() {}
    let steps = (0..200)
        .take_while(|_| fixture.log.wants_cleaning() && fixture.log.clean(CLEANING_BYTES).is_ok());
    assert!((1..200).contains(&steps.count()));
    assert!(fixture.log.size_bytes() < 20_000 * 124 * 5 / 2);
}

#[test]
fn the_writer_adds_twins_by_itself_after_the_reply() {
    let dir = tempfile::tempdir().unwrap();
    let store = SavedStore::open_or_salvage(dir.path(), (&[], is_ending), |_| {}, drop).unwrap();
    let (reader, (done, replies)) = (store.reader(), mpsc::channel());
    store.write(vec![ending(1)], move |result| done.send((result, reader.position())).unwrap());
    let (result, position) = replies.recv().unwrap();
    assert!(result.is_ok() && position < 512);
    let has_twin = |_| {
        thread::sleep(Duration::from_millis(10));
        store.reader().position() > APART_BYTES as u64
    };
    assert!((0..6_000).any(has_twin));
}
