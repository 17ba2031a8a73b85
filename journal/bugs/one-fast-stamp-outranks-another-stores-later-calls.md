# one-fast-stamp-outranks-another-stores-later-calls

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** an independent attempt to break [the one stamp](../one-stamp.md)
- **Cases:** `stand_ins_arming_outlasts_the_merge_although_a_clock_was_once_fast`, `arming_on_a_new_machine_outlasts_the_restore_although_a_clock_was_once_fast`
- **Tests:** none

## Known issue

If a node's clock was once fast, then until that time has come its backup or store can end later calls that a stand-in or a new machine has acknowledged. Have wallets send those again after the restore or merge.

## How it showed

A node saves one payment while its clock is an hour fast. The clock is put right, and stays so. The node is backed up, takes five more payments and disarms a channel. A stand-in is restored from that backup, as the manual says, and acknowledges a justice for that channel. After the merge the justice is gone.

The same happens if a new machine with only the key acknowledges the justice before the restore.

Both pass without the fast payment, and both pass at f7429a71.

## Cause

Every stamp follows the highest, so for that hour all of the node's stamps are ahead, and rise by a microsecond for each call. They then count calls, and tell no time. The stand-in counts on from the backup, and the node has counted further. Before, a fast stamp raised only those of related records.

## What would fix it

Stamps could keep pace with the clock, at an offset that a backup carries and a restore adopts. That was not tried, and cures only the stand-in's form.
