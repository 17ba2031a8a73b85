# status-tells-of-an-unwritten-rung

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_rung_that_a_status_has_told_of_outlasts_a_kill_on_a_slow_disk`, `a_climb_during_the_write_of_a_repeat_outlasts_a_kill`, `a_climb_during_the_last_write_of_a_repeat_outlasts_a_kill`, `a_hung_disk_holds_up_no_climb_and_only_the_first_statuses`, `the_status_of_a_ladder_near_its_deadline_does_not_wait_for_the_disk`

## How it showed

[One short fault run of 118](../runs/ladders.md#real-nodes) failed on `rungs`. A disk took no write for a second. A ladder climbed meanwhile, its wallet was told so, and its node was killed. The next status named a lower rung.

## Cause

A status named a rung whose note was still on its way to the disk.

There was a second way. If a ladder climbed while a repeat of it was being written, the climb went into the old record's note, and a start threw that away.

## Fix

The network is still shown a rung at once. But `getpackagestatus` [waits](../../crates/saved/src/held_queries.rs) until the climb is written or has become a spare, and is then answered afresh.
It does not wait near the deadline, where any start goes to the top, nor for a write that began over 5 s ago. A start gives a repeat the rung of the record that it replaces.

Holding the climb itself [was tried](rung-is-lost-on-a-disk-that-takes-nothing.md#tried). It makes every rescue wait for a sync, and up to the bound on a sick disk. Nor could it keep a copy's higher rung out of the pool.

## Cost

A status that meets a climb takes one sync longer, or up to 5 s on a disk that has stalled. The rest of its batch waits with it.
A gateway waits a second, by default, for nodes that are slower than the first to answer. If too many are, it says `may_be_stale`.
[Events now wait too](rung-is-lost-on-a-sound-disk.md). `listpackages` does not, so [the rung that it names can still be lost](rung-is-lost-on-a-disk-that-takes-nothing.md).
