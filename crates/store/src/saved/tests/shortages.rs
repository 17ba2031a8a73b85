//! A sound store on a machine that is short of something.

use rustix::io::Errno;

use super::*;

#[test]
fn a_lack_of_descriptors_or_memory_fails_the_start_and_is_no_damage() {
    let files = several_segments().disk.after_kill();
    for errno in [Errno::MFILE, Errno::NFILE, Errno::NOMEM] {
        for opens in 0..files.len() as i32 {
            let disk = Disk::holding(files.clone());
            disk.run_short(opens, errno);
            let (dir, on_damage) = (|| Ok(Box::new(disk.clone()) as _), |_| panic!("it is marked"));
            assert!(
                open_or_salvage_log(dir, Path::new("test"), (&[], NO_ENDINGS), on_damage).is_err()
            );
            assert!(disk.after_kill() == files, "{errno} after {opens} files");
        }
    }
}

#[test]
fn a_store_that_must_be_intact_is_damaged_by_an_unreadable_file_and_not_by_a_shortage() {
    let files = several_segments().disk.after_kill();
    let failure = |spoil: &dyn Fn(&Disk)| {
        let disk = Disk::holding(files.clone());
        spoil(&disk);
        open_intact_log(|| Ok(Box::new(disk.clone()) as _), Path::new("test")).unwrap_err()
    };
    for name in files.keys().filter(|name| *name != log::NOTE_FILE) {
        assert!(matches!(failure(&|disk| disk.spoil_file(Some(name))), Failure::Damaged(_)));
    }
    for errno in [Errno::MFILE, Errno::NOMEM, Errno::ACCESS] {
        assert!(matches!(failure(&|disk| disk.run_short(0, errno)), Failure::Io(_)), "{errno}");
    }
}

#[test]
fn a_full_disk_takes_endings_from_the_first_try_and_keeps_room_for_deletions() {
    let Fixture { disk, log, .. } = Fixture::new();
    disk.set_capacity(3 << 20);
    let store = SavedStore::start(Opened::Sound(log), drop).unwrap();
    let write = |changes, is_ending| {
        let (done, result) = mpsc::channel();
        let done = move |result| done.send(result).unwrap();
        if is_ending {
            store.write_ending(changes, 0, done)
        } else {
            store.write(changes, done)
        }
        let is_written = result.recv().unwrap().is_ok();
        disk.leave_free(0);
        is_written
    };
    assert!(write(vec![put(20, 240_000)], false));
    assert!(write(vec![put(21, 50_000)], true));
    assert!(!write(vec![put(22, 1)], false));
    assert!((23..200).any(|key| !write(vec![put(key, 10_000)], true)));
    assert!(write(vec![(0, None); 2_000], false));
}
