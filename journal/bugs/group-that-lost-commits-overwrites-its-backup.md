# group-that-lost-commits-overwrites-its-backup

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of the fixes for backups
- **Cases:** `resumed_group_neither_skips_nor_overwrites_its_later_backup`, `group_on_old_disks_neither_skips_nor_overwrites_its_later_backup`
- **Tests:** `a_group_on_old_disks_includes_a_later_copy_only_once_that_is_restored`, `a_copy_stays_included_while_every_member_is_restarted_and_replaced`

## How it showed

- **Steps:** Save a package in a group, and back up. Put all the members back from earlier copies. Or lose the leader, and call `resumegroup` on a member whose disk is old. Save 20 more packages. Restore, and then back up to the same file.
- **Expected:** The restore takes everything, as it does before the group has passed the backup's index.
- **Got:** "Restored nothing", and the package is -5. The next backup destroys its only copy.

## Cause

`Origin::of` (`crates/daemon/src/rpc/origin.rs`) names no runs for a group, so `includes` compares only indexes. The group counts the lost ones again under the same id.

## Fix

Each leader names its run in an entry before it judges, and a group's backups list those runs as a lone node's do. A group on old disks, or one that was resumed without some commits, has not reached the backup's index in the backup's run. So a restore takes everything, and a backup leaves the file. A whole restore is logged too. [The design](../runs-of-a-store.md#groups) has the options.

## Cost

One more entry for each election and each snapshot, which no call waits for. The log's header has a new version, with about 12 bytes for each of the last 128 runs. Headers of 5c6418f6 open, and its members pass over the new entries. Nothing was measured.
