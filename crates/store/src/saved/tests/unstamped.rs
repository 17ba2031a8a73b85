//! What 5c6418f6 has removed stays removed.

use super::*;
use crate::saved::opening::salvage_log;
use crate::saved::unstamped::ROW_KEYS;

const ROW: u64 = ROW_KEYS.start + 5;

fn text(key: u64, text: &str) -> Change {
    (key, Some(text.as_bytes().to_vec()))
}

/// As the table encodes one: a version, a serial number, an index whose top bit marks a copy, and the kind.
fn row(key: u64, index: u64, kind: u8) -> Change {
    let start = [[0x80].as_slice(), &7u64.to_le_bytes(), &index.to_le_bytes(), &[kind]].concat();
    (key, Some([start.as_slice(), b"the ladder"].concat()))
}

/// A row that is deleted once, with other records before and after it. Its kind has no stamp.
fn disarmed() -> Fixture {
    let mut fixture = Fixture::new();
    let row = row(ROW, 3, 0x02);
    for change in [text(20, "before"), row, text(21, "between"), put(22, 300_000), (ROW, None)] {
        fixture.commit(&[change]).unwrap();
    }
    fixture
}

fn comes_back(mut files: Files, spoiled: &str) -> bool {
    for file in files.values_mut() {
        if let Some(at) = file.windows(spoiled.len()).position(|it| it == spoiled.as_bytes()) {
            file[at] ^= 1;
        }
    }
    let disk = Disk::holding(files);
    let salvaged = salvage_log(|| Ok(Box::new(disk.clone())), Path::new("test"), &[], |_| {});
    assert!(!salvaged.unwrap().damage.is_empty());
    restart(disk.after_kill()).unwrap().iter().any(|(key, _)| *key == ROW)
}

#[test]
fn a_deleted_row_without_a_stamp_is_cleaned_away_wherever_the_power_fails() {
    let old = disarmed();
    for step in 0.. {
        let mut fixture = Fixture::start(Disk::holding(old.disk.after_kill())).unwrap();
        fixture.disk.fail(step, u32::MAX);
        let is_done = fixture.clean().is_ok();
        for left in [fixture.disk.after_power_cut(step.into()), fixture.disk.after_kill()] {
            let mut next = Fixture::start(Disk::holding(left)).unwrap();
            assert!(!is_done || !next.log.wants_cleaning(), "it is done once");
            next.clean().unwrap();
            assert!(restart(next.disk.after_kill()).unwrap() == old.with(&[]), "step {step}");
            assert!(!comes_back(next.disk.after_kill(), "between"), "step {step}");
        }
        if is_done {
            break;
        }
    }
}

#[test]
fn before_that_it_comes_back_only_if_what_it_fired_may_be_lost() {
    let files = disarmed().disk.after_kill();
    assert!(!comes_back(files.clone(), "before"));
    assert!(comes_back(files, "between"));
}

#[test]
fn a_live_or_stamped_row_causes_no_cleaning() {
    let mut fixture = Fixture::new();
    let (called, copied) = (row(ROW + 1, 3, 0x82), row(ROW + 2, 1 << 63, 0x82));
    fixture.commit(&[row(ROW, 3, 0x02), called, copied, (ROW + 1, None), (ROW + 2, None)]).unwrap();
    assert!(
        !Fixture::start(Disk::holding(fixture.disk.after_kill())).unwrap().log.wants_cleaning()
    );
}
