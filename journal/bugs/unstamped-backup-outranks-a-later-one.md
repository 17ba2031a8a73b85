# unstamped-backup-outranks-a-later-one

- **State:** open
- **Rank:** 1
- **Kind:** lost data, broken promise
- **Found by:** the independent test of the fixes to armed and saved records
- **Cases:** `a_backup_from_before_the_upgrade_yields_to_a_later_one`
- **Tests:** none

## Known issue

If a backup of 5c6418f6 is restored before a newer one, the newer one's removals and new terms for its armed records and watches are ignored.

## Conditions

A node is backed up and upgraded. Its wallet then abandons a justice, unwatches an output, and arms a ladder again with 6 blocks in place of 500. An empty node gets the old backup, and then a new one with `--merge`, which is the manual's order after the loss of most disks.

Both commands succeed. The justice is armed, the output is watched, and the ladder has 500 blocks. A witness that was mended is bad again, so that justice never reaches the builder. In the other order all is right.

## Cause

`put` (`crates/saved/src/watch/draft.rs`) gives a row without a stamp the time of its restore. That is later than every stamp in the newer backup, whose rows and tombstones then yield to it.

## Cure

Give such a row a stamp below any that this release can have written, such as the highest among the ordinary records of its own backup, or else the least one. This was not tried.
