# group-that-lost-commits-overwrites-its-backup

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of the fixes for backups
- **Cases:** `resumed_group_neither_skips_nor_overwrites_its_later_backup`, `group_on_old_disks_neither_skips_nor_overwrites_its_later_backup`
- **Tests:** none

## Known issue

A group that has gone on from old disks restores nothing from its later backup, and then overwrites it.

## How it showed

- **Steps:** Save a package in a group, and back up. Put all the members back from earlier copies. Or lose the leader, and call `resumegroup` on a member whose disk is old. Save 20 more packages. Restore, and then back up to the same file.
- **Expected:** The restore takes everything, as it does before the group has passed the backup's index.
- **Got:** "Restored nothing", and the package is -5. The next backup destroys its only copy.

## Cause

`Origin::of` (`crates/daemon/src/rpc/origin.rs`) names no runs for a group, so `includes` compares only indexes. The group counts the lost ones again under the same id. [The design](../runs-of-a-store.md) admits the first way, but not the second.

## Cure

Let each new leader draw a name in its first entry, and keep the list of runs in the replicated state. A term alone is no such name, since old disks count terms again too. `{restored}` must then be an entry as well.
