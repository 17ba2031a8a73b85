# second-restore-misses-the-fork

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a reading of the restore
- **Cases:** `second_restore_keeps_what_was_armed_since_the_loss`
- **Tests:** `restores_leave_what_one_node_would_hold`, `second_restore_keeps_what_was_armed_since_the_loss`

## How it showed

A channel was disarmed with a clock that was 60 s fast. The node lost its records, and the channel was armed again. An older backup was restored, and then the newer one, which ended that arming.

## Cause

The first restore merged the backup's runs into the store's. Their positions hid where the store's own had ended, so [the fork](../forks.md) was found too late. After a second loss it was not found at all.

## Fix

A restore notes its fork among the runs. A loss that has yet to be made good counts as later than any that a backup names.

## Cost

One more entry in the list of runs for each restore.

With [one stamp and its ceiling](../one-stamp.md), a restore no longer looks for a fork.
