# replaced-member-returns-and-undoes-commits

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a black-box check of the group, on real processes
- **Cases:** none
- **Tests:** `a_replaced_machine_that_was_only_cut_off_does_not_undo_its_replacements_commits`

## How it showed

Two nodes ran with one member's key, as after replacing a machine that was only cut off. Each made a majority with one other member. The gateway
acknowledged 18 payments through one pair, and all were gone after the heal. It was never in a release.

## Cause

A member took any run that it had not just heard for a restart. But the old run had recovered long ago, so it voted with a log that lacked what its successor had acknowledged.

## Fix

One run takes another's place only while it is recovering. A run that has recovered already is refused and told so, and begins anew, as after a restart with an old disk.
An answer counts for recovery only while its sender is still heard, since that member may have turned to another run.

Stopping the refused run for good would have been simpler. But in a group of five, a member that was cut off rightly meets a run that has recovered without it.

## Cost

Such a run recovers again when that member returns, which costs an election if it leads. Two nodes that run at once on different sides of a partition remain a [limit](../../docs/limits.md#outages):
a member that restarts, and reaches only the stale one, cannot know of the other.
