# sole-survivor-never-fires-its-last-arming

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of groups
- **Cases:** `sole_survivor_fires_the_last_acknowledged_arming`
- **Tests:** `a_sole_survivor_fires_an_arming_that_it_does_not_know_to_be_committed`

## How it showed

- **Steps:** Kill a follower. Call `armladder`, and get success, so the other follower has it on disk. Kill the leader before its next message arrives. Confirm the cheat, and make another block.
- **Expected:** The top rung. A `submitladder` in the same place gets there, and so does an arming that is half a second older.
- **Got:** No rung is shown.

## Cause

The survivor has the entry, and has not heard that it is committed. Without a leader it parks such entries, but only those of packages (`crates/saved/src/calls/member/parking.rs:91`). The watcher's entries are skipped. Lines are those of 5c6418f6.

## Fix

A member without a leader keeps the armed rows of its unapplied entries beside the table, and checks each ten times a second. One that is due fires as any row does, into a parked record. A row that a later entry of that log removes is left out. The rows are read from the log again after a restart, and are forgotten once there is a leader.

Applying those entries early would be simpler, but the next leader may overwrite them, and their slots with them.

A watch in the same position gives no `spend` event until a leader is back. Meanwhile `listspends` is -28, so it misses nothing.

## Cost

An arming that got -20 and was never committed can now fire at a member that is cut off, even if its wallet has since abandoned it elsewhere. A parked call can do the same.
