# fired-records-keep-armed-ones-out-of-a-restore

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of backups and restores
- **Cases:** `tower_takes_its_own_backup_after_many_cheats`
- **Tests:** `tower_takes_its_own_backup_after_many_cheats`

## How it showed

A tower arms 2,600 justices, which take 92% of its quota, and 1,800 fire. An empty node with the same settings refuses 158 of the 800 armed records in its backup. 5c6418f6 refuses 72.

## Cause

A fired record counts toward the same quota, and is larger than its row was. An imported row was held to the quota like a new call.

## Fix

Imported rows may take five quarters of their quotas, as imported packages may, and fired records do not count against them.

## Cost

A restore can take a node beyond `saved.armed_quota_bytes` and `saved.max_watched`. If repeats with other witnesses have taken a tower more than a quarter beyond its quota, its restore still needs a larger one.
