# unread-runs-make-a-restore-revive

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of the fixes for backups
- **Cases:** `restore_adds_nothing_after_one_failed_read_of_runs`
- **Tests:** `restore_adds_nothing_after_one_failed_read_of_runs`

## How it showed

- **Steps:** Arm a justice, watch an outpoint, and back up. End both. Restart while one read of `runs` gives EIO. Restore, without `--merge`.
- **Expected:** "Restored nothing", as at 5c6418f6, or a refusal.
- **Got:** "Restored 2 records, 2 saved", and the justice is `armed`. Backups to that file are refused too, even after another restart, while `/health` is 200.

## Cause

`Runs::new` (`crates/daemon/src/storage/runs.rs`) takes any error for a missing file, and `begin` then overwrites the intact one. `Head::verdict` (`crates/ferro/src/packages/origin.rs`) imports whenever it does not know that the node includes its own backup.

## Cure

Tell a failed read from a missing file: read again, or fail the start. If the list is really gone and no loss is known, ask for `--merge`.

## Fix

A file that cannot be read, even at a second try, leaves a mark in the new list. A restore of a backup that the list does not name then needs `--merge`.

## Cost

After such damage, the old backup must be moved aside.
