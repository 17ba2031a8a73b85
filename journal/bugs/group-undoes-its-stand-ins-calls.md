# group-undoes-its-stand-ins-calls

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the attempt to break the fixes of restores and groups
- **Cases:** `group_keeps_what_was_armed_at_its_stand_in`, `group_and_its_stand_in_keep_the_order_of_their_calls`
- **Tests:** `group_keeps_what_was_armed_at_its_stand_in`, `group_and_its_stand_in_keep_the_order_of_their_calls`

## How it showed

A lone node stood in for a group. After its backup was merged, a justice that had been armed at it was gone. 063c7cb4 kept it.

## Cause

Since a2d27ab3 [all of a group's calls](import-outranks-a-groups-call.md) were later than another store's, even those that this store had got from the group's backup before it took any of its own.

## Fix

A store that has had a group's backup is its *stand-in*. **The calls of the two go by their stamps.** That is exact for the calls in that backup, since the stand-in's rise above them.

The group's other calls may have come before or after the stand-in's, and only the clocks can tell. If a stand-in's stamp is ahead of the group's clock, it proves nothing, and the calls since the group's next change of leader follow it.

Two simpler rules were weighed by reading. With stamps alone, a stand-in whose clock is fast revives what the group has abandoned since its return. With the runs alone, any election between the backup and the outage loses the justice again. The second case has both histories.

## Cost

`importpackage` has one more optional field. The specification's rule that a group's calls are later than any import has this exception, since it cannot hold together with keeping what was acknowledged.

## What is left

If the clocks disagreed by more than the time between two related calls, and the stamps have passed by the merge, those two can take the wrong order. A node that never had the group's backup is no stand-in, and all of the group's calls follow its own, as at 5c6418f6.

## Since then

[Stamps alone](../one-stamp.md) now decide, for every other store. The group's calls follow those of a stand-in with a fast clock only from the merge on, so the manual says to merge before wallets return.
