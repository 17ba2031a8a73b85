# second-merge-drops-a-later-arming

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** random calls and merges at two stores, against [the cure for the first merge](fast-node-outranks-a-new-stores-merge.md)
- **Cases:** `later_arming_outlasts_a_second_merge_although_a_clock_was_once_fast`
- **Tests:** `later_arming_outlasts_a_second_merge_although_a_clock_was_once_fast`

## How it showed

A node saves a payment while its clock is an hour fast, and the clock is put right. It arms a justice, and another node then disarms that channel. The first node's backup is merged into the other, which rightly ends the justice there. The wallet arms it again at the first node. A second merge, in either direction, succeeds and leaves no justice.

With a right clock it is armed. Without the first merge, the second is refused.

## Cause

By reading, the repeat of the disarming took the stamp after the backup's highest, and so did that store's next call. Two calls with one stamp were taken for rungs of one ladder, and never compared.

Two guesses had been added to spare refusals: that a call of unknown time is a copy of one like it, and that of two related stores the lower stamp is the earlier. A repeat has no time either, so both could be wrong. And two calls that differed only in label or deadline were not compared.

## Fix

[Merges now go by no clock](../merges.md). This was the first fix.

The guesses are gone. Only a call that both stores have with the same stamp is shared, unless each has counted that stamp out itself. Repeats begin half a second above the backup. Labels and deadlines count as a disagreement.

## Cost

After a wrong clock, a second merge of the same stores is usually refused if the first had to reorder calls. So is one that was cut short.
