# old-directory-overwrites-its-later-backup

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of storage and monitors
- **Cases:** `old_directory_does_not_overwrite_its_later_backup`, `old_directory_does_not_overwrite_its_newer_backup`
- **Tests:** `old_directory_does_not_overwrite_its_later_backup`, `old_directory_that_has_passed_its_backup_neither_overwrites_nor_skips_it`

## How it showed

- **Steps:** Copy the data directory. Save a package, and back up. Put the copy back, and back up to the same file.
- **Expected:** A refusal, as for an empty directory. **Got:** "Wrote 0 records". The package's only copy is gone.

## Cause

`Head::may_be_replaced` (`crates/ferro/src/packages/origin.rs:40`) compares ids, and not positions. Lines are those of 5c6418f6.

## Fix

[A copy replaces another only if it includes it](../runs-of-a-store.md). An old directory has never heard of the run in which the backup was taken, or has had less of it, however far its own position has gone since. So it does not overwrite that backup, and a restore does not skip it.

## Cost

A new file `runs`, which is synced at each start, and a new field in the first line of a backup.
