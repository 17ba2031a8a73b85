# first-restore-shuts-out-the-rest

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of storage and monitors
- **Cases:** `unread_file_is_read_again_after_a_restore`, `later_backup_is_taken_after_an_earlier_one`
- **Tests:** `unread_file_is_read_again_after_a_restore`, `later_backup_is_taken_after_an_earlier_one`, `each_backup_is_taken_once_after_each_loss_in_either_order`

## How it showed

- **Steps, one:** Back up, and then save a package. A start sets its file aside as `.unread`. Restore the backup, as the log and the alert say. Mend the disk, and restart.
- **Steps, two:** Take a daily backup, save a package, and take an hourly one. Damage that package. Restore the daily backup, and then the hourly one.
- **Expected:** The package is `pooled`, as it is without the first restore.
- **Got:** -5, with `/health` 200. The `.unread` file is never read again. The second restore exits with 0, and says "Restored nothing: … what the node lacks of it has ended since", which is untrue. `--merge` would help there.

## Cause

Any backup of the node's own clears the mark (`crates/ferro/src/packages/restore.rs:68`). Unread files are recalled only while the mark is set (`crates/daemon/src/storage.rs:48`). `Head::verdict` (`origin.rs:55`) takes a complete node for one that has lost nothing since the backup. Lines are those of 5c6418f6.

## Fix

[A copy replaces another only if it includes it](../runs-of-a-store.md). After a loss the node includes only the copies that were restored since, so it takes a later one although the mark is gone. Every start also takes back the unread files that can now be read.

## Cost

Taking such a file back is a salvage, so the node is marked incomplete once more.
