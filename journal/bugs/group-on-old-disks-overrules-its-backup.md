# group-on-old-disks-overrules-its-backup

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, broken promise
- **Found by:** the independent test of backups and restores
- **Cases:** `group_on_old_disks_takes_all_of_its_later_backup`
- **Tests:** `an_old_disk_takes_every_change_of_its_later_backup`, `merge_takes_the_calls_of_a_stand_in_with_a_fast_clock`

## How it showed

A group's directories are copied. Its wallet then sends an abandoned package again, bumps one ladder, abandons one, and moves one's deadline from 500 to 6. A backup is taken, the copies are put back, and the backup is restored. That succeeds, but the package is -5, both ended ladders are live, and the deadline is 500. A lone node gets all of them right. 5c6418f6 has it too.

## Cause

Every call in a group's log counted as later than any import, even one from a later backup of the same group.

## Fix

A group goes by the same rule as a lone node: only its calls after [the fork](../forks.md) are later whatever their stamps. What a member brings from before its group still yields to every call.

## Cost

At first [any import could outrank a group's calls](import-outranks-a-groups-call.md).
