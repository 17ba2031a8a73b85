# second-restore-revives-what-has-ended

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, crash or hang
- **Found by:** the independent test of storage and monitors
- **Cases:** `restore_adds_nothing_to_a_node_that_was_restored_before`
- **Tests:** `restore_adds_nothing_to_a_node_that_was_restored_before`, `each_backup_is_taken_once_after_each_loss_in_either_order`

## How it showed

- **Steps:** Back up a node that has seen some bumps. Delete `saved/`, start, and restore. The node is complete. Call `abandonarmed` and `unwatchoutpoints`. Run the restore again.
- **Expected:** "Restored nothing", as without the loss. **Got:** "Restored 3 records, 1 known, 2 saved". The record is `armed`, and the outpoint is watched.

## Cause

A new log counts its position from 0, but keeps the store's id. `Head::verdict` (`crates/ferro/src/packages/origin.rs:55`) skips a backup only if the position has passed the backup's. That takes as many bytes as the node wrote in its whole earlier life. Lines are those of 5c6418f6.

## Fix

[A copy replaces another only if it includes it](../runs-of-a-store.md). A restore ends by telling the node which copy it has had, and the node writes that down. A second restore of that copy, or of an earlier one, is skipped.

## Cost

One more call and one sync at the end of a restore.
