# slow-clock-reverses-a-stand-ins-merge

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of d8508d99, on merges
- **Cases:** `stand_ins_arming_outlasts_a_merge_into_a_node_that_returns_with_a_slow_clock`
- **Tests:** none

## Known issue

A merge into a node whose clock is slow can drop a justice that its stand-in acknowledged.

## How it showed

A node with a right clock is backed up, disarms a channel, and goes down. A stand-in with a right clock is restored from that backup, as the manual says, and acknowledges a justice for the channel. The node returns after 11 minutes with its clock 15 minutes slow. `restore --merge` exits 0 with "1 superseded", and the justice is gone (-5). The stamps were in the right order, and the merge reversed them. A clock that is 5 s slow does it too, if it was ever fast before and the merge follows the backup at once. It breaks promise 4, the promise on restores, and spec.md's "Only calls to stores that had not seen each other are ordered by those stores' clocks".

## Cause

daemon/src/rpc/origin.rs dates every call of a backup "from the future" at 1 µs, although this backup names the node's runs. So ferro/src/packages/order.rs finds the node's older calls later, and repeats them above the backup. A backup from the future proves only that one clock is wrong: date its calls as unknown, which gives a dispute, and never lift a call that the backup's store has seen. The cause is read, and fits each setting of the clock that was tried. **f7429a71 passes.**

## Left to try

No cure has been built. The idea under Cause is untried.
