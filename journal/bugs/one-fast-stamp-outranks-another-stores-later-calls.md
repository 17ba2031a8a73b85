# one-fast-stamp-outranks-another-stores-later-calls

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** an independent attempt to break [the one stamp](../one-stamp.md)
- **Cases:** `arming_on_a_new_machine_outlasts_the_restore_although_a_clock_was_once_fast`, `arming_at_a_new_group_outlasts_the_restore_of_a_backup_from_the_future`
- **Tests:** `a_stand_in_s_calls_follow_those_since_its_backup_although_a_clock_was_once_fast`, `no_clock_changes_the_disputes_of_a_merge_or_what_stays_wanted`, `arming_on_a_new_machine_outlasts_the_restore_although_a_clock_was_once_fast`

## How it showed

A node saves one payment while its clock is an hour fast. The clock is put right, and stays so. The node is backed up, takes five more payments and disarms a channel. A stand-in is restored from that backup, as the manual says, and acknowledges a justice for that channel. After the merge the justice is gone.

The same happens if a new machine with only the key acknowledges the justice before the restore.

Both pass without the fast payment, and both pass at f7429a71.

## Cause

Every stamp follows the highest, so for that hour all of the node's stamps are ahead, and rise by a microsecond for each call. They then count calls, and tell no time. The stand-in counts on from the backup, and the node has counted further. Before, a fast stamp raised only those of related records.

## The stand-in's form is fixed

The calls after an import whose stamp is ahead of the clock begin ten minutes above it, which is more than its node counts meanwhile. That needs some record or row in the backup to be ahead. `stand_ins_arming_outlasts_the_merge_although_a_clock_was_once_fast` shows it on real processes.

## So is the new machine's

A backup now says what its highest stamp was, and what its clock said. If the stamp was ahead, a restore to a store that has never met it first repeats the calls that were made there since, in their order and just above the backup. That holds for removals and bumps too, after the hour has passed, and for a backup that was taken while the clock was still fast. [The design](../one-stamp.md#a-backup-that-is-ahead) has the options.

## What is left

- [The other way round](fast-node-outranks-a-new-stores-merge.md) needed the time of each call, and is fixed too.
- A package that was sent twice before such a restore keeps its first stamp, so it does not supersede the backup's. Both stay saved, as rivals.
- A backup of f7429a71 gives no clock. Only those of its calls are ahead that were made under the fast one, and their kin.

[Merges now go by no clock](../merges.md), which has replaced the repeats.
