# rung-is-lost-with-a-full-disk

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_ladder_that_climbed_on_a_full_disk_stays_up_after_a_restart`

## Known issue

If a ladder climbs past a rival while its node's disk is full, and the node is killed before the disk has room again, it comes back on the lower rung. It climbs again when it meets the rival or its own higher rung, and it still goes to the top for its deadline. Free the disk before you restart the node.

## Cause

A rung is shown at once, and its note is written in the background, and tried again each second. In one short fault run a ladder was outbid on a full disk, and its node was killed 0.14 s after the disk had room. It showed rung 0 for 0.1 s after its start, and was then back on rung 2.

No fix keeps both promises. A disk that takes nothing is the same after a climb as before, so a start cannot tell the two apart. And a ladder that waited for its disk would lose to a rival, or miss its deadline, whenever that was full.

`ferro faults` names it `rungs/unwritten` or `climbs/unwritten`, which are expected to fail. That takes a full disk from before the higher rung was first looked at until 2 s or less before the node went down. Any other fall fails the run.
