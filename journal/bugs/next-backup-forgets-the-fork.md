# next-backup-forgets-the-fork

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent attempt to break the fixes of restores
- **Cases:** `backup_of_a_restored_node_keeps_what_was_saved_since_the_loss`
- **Tests:** `a_kill_after_any_write_of_a_restore_leaves_the_order_for_the_next_backup`, `restores_leave_what_one_node_would_hold`, `backup_of_a_restored_node_keeps_what_was_saved_since_the_loss`

## How it showed

With 60 s of skew, both the bump and its ladder were unknown after the second restore. With 600 s, 101 of 3,000 channels lost a live record, and none did without skew.

## Cause

The fork decided only while one record was imported. That record kept its higher stamp, so the next backup said the opposite of the store.

## Fix

The calls after the fork are [lifted](../forks.md) above each import before it is judged.

## Cost

See [the design](../forks.md#cost).
