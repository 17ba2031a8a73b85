# runs-vouch-for-an-older-store

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of the fixes for backups
- **Cases:** `copy_without_runs_that_is_put_back_neither_skips_nor_overwrites`, `old_image_that_started_on_a_full_disk_neither_skips_nor_overwrites`
- **Tests:** `copy_without_runs_that_is_put_back_neither_skips_nor_overwrites`, `old_image_that_started_on_a_full_disk_neither_skips_nor_overwrites`

## How it showed

- **Steps:** Copy a directory of 5c6418f6. Upgrade, save a package, back up, and restart. Copy the old files back over the new, as `cp -a` or `tar x` would. Or take an image of a running node, save and back up, and start from the image while `runs` cannot be written; then make room, and save 20 more packages. Restore, and back up to the same file.
- **Expected:** The restore brings the package back, as it does if the directory was emptied first, or the disk had room.
- **Got:** "Restored nothing", and the package is -5, with `/health` 200. The next backup destroys its only copy. The first way is new: 5c6418f6 restores the package there.

## Cause

Nothing binds the file `runs` to the log (`crates/daemon/src/storage/runs.rs`). An older copy has no such file, so the present one stays. `Runs::begin` believes it, although an earlier run reached further than the log now does. And if `begin` cannot write, it goes on under the last run's name, whose positions an image counts again.

## Cure

Void the list if the log is behind where the last run began, and keep that run's name in `store` too, so that the two must match. Never go on under an old name: keep the new one in memory, and write it before a backup is given it.

## Fix

The file notes where the last run began, and is void if the log is behind that. A start always draws a new name. If the disk refuses it, it is written after the first write that the store takes.

## Cost

None.
