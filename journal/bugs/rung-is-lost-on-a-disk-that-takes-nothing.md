# rung-is-lost-on-a-disk-that-takes-nothing

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a developer or a reviewer of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_ladder_that_climbed_on_a_read_only_disk_stays_up_after_a_restart`, `a_ladder_stays_up_although_its_node_dies_while_the_climb_is_being_written`

## Known issue

If a ladder climbs past a rival while its node's disk takes no change at all, as when it is read-only or hung, and the node ends before the disk is mended, it comes back on the lower rung. So does a node with a sound disk that dies in the moment between a climb and its write. By then the network, the event stream and `listpackages` may have seen the higher rung, but a status names it only if the write has failed or has taken over 5 s. It climbs again as soon as it meets the rival or its own higher rung, and it still goes to the top for its deadline. Mend the disk before you restart the node.

## Cause

A climb does not wait for the disk, since the deadline comes first.

## Tried

A disk that is only full [now keeps the rung](rung-is-lost-with-a-full-disk.md).

A status [now waits for the write](status-tells-of-an-unwritten-rung.md). The climb itself does not: that would slow every rescue by a sync, to keep a rung that the node finds again wherever it still matters.

## Why no fix is possible on a disk that takes nothing

Take two histories on such a disk. In one a rival came and the ladder outbid it, and in the other none came. Then the node is killed, and the rival and the higher rung leave every pool. The node starts with the same disk
and hears the same from everyone, yet must show the higher rung in the first history and must not in the second. The only other way is not to climb on such a disk, which breaks the promise to climb when outbid. A disk that is slow looks the same until its write ends, so any bound on the wait leaves such a moment.
