//! Which writes a salvage vouches for.

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::*;
use crate::saved::log::NOTE_FILE;

/// The reading of each write is its own number, and so are the first bytes of its record.
fn write(fixture: &mut Fixture, number: u64, key: u64, len: usize) {
    let (mut draft, record) =
        (EntryBuilder::new(), [&number.to_le_bytes(), &vec![9; len][..]].concat());
    draft.tick(number);
    draft.push(key, Some(&record));
    fixture.log.commit(draft).unwrap();
    fixture.saved.insert(key, record);
}

fn empty() -> Fixture {
    Fixture::start(Disk::default()).unwrap()
}

/// What a start is told, if it finds damage, and the records that it then has.
fn start(disk: &Disk) -> (Option<Option<Spared>>, BTreeMap<u64, Vec<u8>>) {
    let (dir, mut told) = (|| Ok(Box::new(disk.clone()) as _), None);
    let opened =
        open_or_salvage_log(dir, Path::new("test"), (&[], is_ending), |it| told = Some(it));
    let Ok(Opened::Sound(log)) = opened else { panic!("it does not open") };
    (told, log.reader().records().unwrap().into_iter().collect())
}

fn spared_from(files: Files) -> Option<u64> {
    start(&Disk::holding(files)).0.expect("the damage is noticed").map(|spared| spared.from)
}

#[test]
fn no_write_is_spared_if_a_later_one_is_lost_however_cleaning_has_moved_them() {
    let mut spared_some = 0;
    for seed in 0..12 {
        let (mut fixture, mut rng) = (empty(), SmallRng::seed_from_u64(seed));
        for number in 1..=rng.random_range(20..300) {
            let key = if rng.random() { 0 } else { number };
            write(&mut fixture, number, key, rng.random_range(50..6_000));
            fixture.clean().unwrap();
        }
        let files = fixture.disk.after_kill();
        let names = Vec::from_iter(files.keys().filter(|name| name.ends_with(".segment")));
        for _ in 0..40 {
            let mut files = files.clone();
            for _ in 0..rng.random_range(1..3) {
                let name = names[rng.random_range(0..names.len())];
                let Some(bytes) = files.get_mut(name).filter(|bytes| bytes.len() > 64) else {
                    continue;
                };
                let at = rng.random_range(0..=bytes.iter().rposition(|it| *it != 0).unwrap_or(0));
                match rng.random_range(0..9) {
                    0 => bytes.truncate(at),
                    1 => bytes[at..].fill(0),
                    2 if names.len() > 2 => _ = files.remove(name),
                    3..6 => bytes[at..].iter_mut().take(4_096).for_each(|byte| *byte = 0),
                    _ => bytes[at] ^= 1,
                }
            }
            let (Some(Some(spared)), left) = start(&Disk::holding(files)) else { continue };
            let lost = fixture.saved.iter().filter(|(key, bytes)| left.get(key) != Some(bytes));
            let last_lost =
                lost.map(|(_, it)| u64::from_le_bytes(*it.first_chunk().unwrap())).max();
            assert!(
                last_lost < Some(spared.from),
                "seed {seed}: {last_lost:?} is lost, {spared:?}"
            );
            spared_some += 1;
        }
    }
    assert!(spared_some > 100);
}

fn five_writes() -> (Files, String, Vec<usize>) {
    let mut fixture = empty();
    let ends = Vec::from_iter((1..=5).map(|number| {
        write(&mut fixture, number, number, 700);
        fixture.log.reader().position() as usize
    }));
    (fixture.disk.after_kill(), fixture.log.reader().index().segments[0].name(), ends)
}

#[test]
fn every_write_after_the_last_damaged_byte_is_spared() {
    let (files, name, ends) = five_writes();
    for at in (32..ends[4]).step_by(7) {
        let mut files = files.clone();
        [40, at].iter().zip([1, 2]).for_each(|(at, bit)| files.get_mut(&name).unwrap()[*at] ^= bit);
        let next = ends.iter().filter(|end| **end <= at).count() as u64 + 2;
        assert_eq!(spared_from(files), (next <= 5).then_some(next), "byte {at}");
    }
}

#[test]
fn a_lost_tail_spares_nothing() {
    let (mut files, name, ends) = five_writes();
    let bytes = files.get_mut(&name).unwrap();
    bytes[100] ^= 1;
    bytes[ends[3]..].fill(0);
    assert_eq!(spared_from(files.clone()), None);
    // Then only the store's owner can tell.
    files.remove(NOTE_FILE);
    assert_eq!(start(&Disk::holding(files)).0.unwrap().unwrap().end, ends[3] as u64);
}
