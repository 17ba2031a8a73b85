# new-group-refuses-its-newer-backup

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the attempt to break the fixes of restores and groups
- **Cases:** `group_that_has_lost_everything_takes_a_newer_backup_after_an_older`
- **Tests:** `group_that_has_lost_everything_takes_a_newer_backup_after_an_older`, `a_new_group_knows_how_much_it_has_had_of_the_former`

## How it showed

All members lost `saved/` and `group/`, and an older backup was restored. A newer one was then refused as "not its own", and its payments stayed -5. Only `--merge` brought them back.

## Cause

The members had lost the group's id. They knew its backups by their own keys, but only while they were incomplete, and [the first restore ends that](restore-completes-no-group.md).

## Fix

A group notes the position of each backup that it takes of a former group with the same members. **It takes another without `--merge` if that is later than all of those.** The same or an older one is still refused, since it could [revive what has ended](second-restore-revives-what-has-ended.md).

## Cost

One more of the 128 names in the group's [list of runs](../runs-of-a-store.md).
