# rung-is-lost-with-a-full-disk

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_ladder_that_climbed_on_a_full_disk_stays_up_after_a_restart`, `a_climb_does_not_wait_for_a_full_disks_next_try_and_later_blocks_count_from_it`, `a_full_disk_takes_a_climb_into_its_reserve_or_else_as_a_spare`, `a_ladder_keeps_its_rung_although_its_node_dies_on_a_full_disk`

## How it showed

In one short fault run a ladder was outbid on a full disk, and its node was killed 0.14 s after the disk had room. It came back on rung 0.

## Cause

A rung is shown at once, and its note was written like any other: it needed free space, and after a failure it waited a second. We had argued that no fix exists, but that took a full disk for one that takes nothing.

## Fix

A climb is tried at once, and may use the [reserve](../../crates/store/src/saved/reserve.rs) that deletions have. If that fails too, its note becomes the
[name of an empty file](../../crates/store/src/saved/spares.rs), and a start takes whichever rung is higher. An overwrite in place would not have done: it fails under a limit on file size, and on file systems that copy on write.

`ferro faults` no longer has the names `rungs/unwritten` and `climbs/unwritten`: any fall fails a run.

## Cost

Even a small store now sets 1 MiB aside, and saves nothing if it cannot. Files that end in `.spare` appear in `saved` while the disk is full. An older program ignores them.
[A disk that takes nothing at all](rung-is-lost-on-a-disk-that-takes-nothing.md) remains. [Thousands of ladders at once](many-climbs-drain-the-reserve.md) needed more room.
