# disarmed-ladder-fires-between-two-restores

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of backups and restores
- **Cases:** `later_backups_abandonarmed_ends_what_an_earlier_backup_has_fired`, `later_backup_ends_what_an_old_directory_has_fired`
- **Tests:** `a_channel_s_tombstone_ends_what_has_fired_after_it_and_nothing_that_fired_before`, `a_restored_bump_ends_a_second_firing_although_it_leaves_out_the_fee_coin`

## How it showed

A ladder is armed, backed up, disarmed and backed up again, and its parent confirms. An empty node gets the older backup, and then the newer. The ladder fires in between, and climbs to its top rung of 512,000 sat. An old directory does the same, also with a ladder that a bump had ended after its real firing.

## Cause

These are two gaps that [an earlier fix](restored-firing-outranks-a-later-backup.md) left. A fired record knew neither its channel nor the parents that it had awaited. And a backup did not say that a fired record had ended.

## Fix

A fired record keeps both. An imported tombstone ends what this store has fired after it, of the armings before it. A backup also has the fired records that have ended, and such a copy ends any other firing of the same arming.

What fired *before* `abandonarmed` must go on. Stamps alone cannot tell that, since a member with a fast clock stamps its firing above the tombstone. But such a record is in the tombstone's own backup. So a record of which a copy has been imported is spared, and that copy brings it back if it comes after the tombstone.

## Cost

Within `ferro data 2`, a fired record takes about 75 bytes more on disk, and one more word in the index. Restoring its own copy writes it once more. A backup has ended firings until they are buried. All this is by reasoning.

A firing that is itself imported, from a backup of the old disk, is not ended by the tombstone.
