# one-fast-stamp-outranks-another-stores-later-calls

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** an independent attempt to break [the one stamp](../one-stamp.md)
- **Cases:** `arming_on_a_new_machine_outlasts_the_restore_although_a_clock_was_once_fast`
- **Tests:** `a_stand_in_s_calls_follow_those_since_its_backup_although_a_clock_was_once_fast`

## Known issue

If a node's clock was once fast, then until that time has come its backup can end calls that a new machine acknowledged before the restore. Restore before wallets reconnect, or copy `node.key.*` with the key.

## How it showed

A node saves one payment while its clock is an hour fast. The clock is put right, and stays so. The node is backed up, takes five more payments and disarms a channel. A stand-in is restored from that backup, as the manual says, and acknowledges a justice for that channel. After the merge the justice is gone.

The same happens if a new machine with only the key acknowledges the justice before the restore.

Both pass without the fast payment, and both pass at f7429a71.

## Cause

Every stamp follows the highest, so for that hour all of the node's stamps are ahead, and rise by a microsecond for each call. They then count calls, and tell no time. The stand-in counts on from the backup, and the node has counted further. Before, a fast stamp raised only those of related records.

## The stand-in's form is fixed

The calls after an import whose stamp is ahead of the clock begin ten minutes above it, which is more than its node counts meanwhile. That needs some record or row in the backup to be ahead. `stand_ins_arming_outlasts_the_merge_although_a_clock_was_once_fast` shows it on real processes.

## What is left

A new machine that has seen neither the ceiling nor the backup has only its clock. To put its calls behind the backup would mean changing their stamps, as f7429a71 did.
