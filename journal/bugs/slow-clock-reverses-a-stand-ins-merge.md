# slow-clock-reverses-a-stand-ins-merge

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of d8508d99, on merges
- **Cases:** `stand_ins_arming_outlasts_a_merge_into_a_node_that_returns_with_a_slow_clock`
- **Tests:** `no_clock_changes_the_disputes_of_a_merge_or_what_stays_wanted`, `stand_ins_arming_outlasts_a_merge_into_a_node_that_returns_with_a_slow_clock`

## How it showed

A node with a right clock is backed up, disarms a channel, and goes down. A stand-in with a right clock is restored from that backup, as the manual says, and acknowledges a justice for the channel. The node returns after 11 minutes with its clock 15 minutes slow. `restore --merge` exits 0 with "1 superseded", and the justice is gone (-5). The stamps were in the right order, and the merge reversed them. A clock that is 5 s slow does it too, if it was ever fast before and the merge follows the backup at once. It breaks promise 4, the promise on restores, and spec.md's "Only calls to stores that had not seen each other are ordered by those stores' clocks".

## Cause

The merge dated every call of a backup "from the future" at 1 µs, although that proves only that one clock is wrong. It then found the node's older calls later, and repeated them above the backup.

## Fix

[A merge asks no clock](../merges.md). Of an arming and a disarming that no store had both seen, the arming counts.

## Cost

Some merges under right clocks now list a dispute, or keep a justice that had been disarmed. Each merge into a node with records reads both stores' calls first.
