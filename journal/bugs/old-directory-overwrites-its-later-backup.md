# old-directory-overwrites-its-later-backup

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of storage and monitors
- **Cases:** `old_directory_does_not_overwrite_its_later_backup`, `old_directory_does_not_overwrite_its_newer_backup`
- **Tests:** none

## Known issue

The only copy is gone.

## How it showed

- **Steps:** Copy the data directory. Save a package, and back up. Put the copy back, and back up to the same file.
- **Expected:** A refusal, as for an empty directory. **Got:** "Wrote 0 records". The package's only copy is gone.

## Cause

`Head::may_be_replaced` (`crates/ferro/src/packages/origin.rs:40`) compares ids, and not positions. Lines are those of 5c6418f6.
