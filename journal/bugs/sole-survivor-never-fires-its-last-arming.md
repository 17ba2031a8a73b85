# sole-survivor-never-fires-its-last-arming

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of groups
- **Cases:** `sole_survivor_fires_the_last_acknowledged_arming`
- **Tests:** none

## Known issue

It has the entry on disk, and shows no rung.

## How it showed

- **Steps:** Kill a follower. Call `armladder`, and get success, so the other follower has it on disk. Kill the leader before its next message arrives. Confirm the cheat, and make another block.
- **Expected:** The top rung. A `submitladder` in the same place gets there, and so does an arming that is half a second older.
- **Got:** No rung is shown.

## Cause

The survivor has the entry, and has not heard that it is committed. Without a leader it parks such entries, but only those of packages (`crates/saved/src/calls/member/parking.rs:91`). The watcher's entries are skipped. Lines are those of 5c6418f6.
