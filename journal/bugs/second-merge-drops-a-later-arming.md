# second-merge-drops-a-later-arming

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** random calls and merges at two stores, against [the cure for the first merge](fast-node-outranks-a-new-stores-merge.md)
- **Cases:** `later_arming_outlasts_a_second_merge_although_a_clock_was_once_fast`
- **Tests:** none

## Known issue

If a clock was once fast and you merge two stores a second time, a disarming from before the first merge can end a later arming. After such a merge, arm again what was armed since the first.

## How it showed

A node saves a payment while its clock is an hour fast, and the clock is put right. It arms a justice, and another node then disarms that channel. The first node's backup is merged into the other, which rightly ends the justice there. The wallet arms it again at the first node. A second merge, in either direction, succeeds and leaves no justice.

With a right clock it is armed. Without the first merge, the second is refused.

## Cause

Not traced in the code. The first merge repeats the disarming above the fast stamps, and a repeat keeps no time. The new arming seems to pass for a copy of the old one, so that the two calls are never compared.
