# unstamped-backup-outranks-a-later-one

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, broken promise
- **Found by:** the independent test of the fixes to armed and saved records
- **Cases:** `a_backup_from_before_the_upgrade_yields_to_a_later_one`
- **Tests:** `rows_without_stamps_follow_their_own_backup_s_records_and_yield_to_a_later_backup`, `a_backup_from_before_the_upgrade_yields_to_a_later_one`

## How it showed

A node is backed up and upgraded. Its wallet then abandons a justice, unwatches an output, and arms a ladder again with 6 blocks in place of 500. An empty node gets the old backup, and then a new one with `--merge`, which is the manual's order after the loss of most disks.

Both commands succeed. The justice is armed, the output is watched, and the ladder has 500 blocks. A witness that was mended is bad again, so that justice never reaches the builder. In the other order all is right.

## Cause

A row without a stamp got the time of its restore. That is later than every stamp in the newer backup, whose rows and tombstones then yielded to it.

## Fix

Such a row gets the least stamp that is above those of the related ordinary records. The least of all would not do: an abandonment in its own backup would then end a record that was armed again afterwards. If the row is here already, it keeps its terms.

## Cost

By reasoning, none in speed or format. The node cannot tell which backup an ordinary record came from. So if the old backup is restored last, its rows still count as later than the newer one's bumps and fired records, though not than its rows and tombstones.
