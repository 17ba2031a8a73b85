# marked-node-takes-a-backup-twice

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of the fixes for backups
- **Cases:** `second_restore_of_a_marked_backup_adds_nothing`
- **Tests:** `second_restore_of_a_marked_backup_adds_nothing`

## How it showed

- **Steps:** Back up an armed record while the node is marked incomplete. Lose `saved/`, and restore: the mark stays. Call `abandonarmed`, and restore again.
- **Expected:** Nothing is added, since nothing was lost after that backup was restored.
- **Got:** "Restored 1 records, 1 saved", and the record is `armed`. 5c6418f6 does the same.

## Cause

`Origin::includes` (`crates/daemon/src/rpc/origin.rs`) is false for any node that is marked, although its runs say that it has had this copy since the loss.

## Cure

A loss already voids a lone node's runs, so let a restore go by them alone. Only overwriting needs the node to be complete.

## Fix

A restore goes by the runs alone, and only overwriting needs a complete node. A start that still has the mark voids the runs again, and then the tombstones keep ended records ended.

## Cost

None.
