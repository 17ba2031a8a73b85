# next-backup-forgets-the-fork

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent attempt to break the fixes of restores
- **Cases:** `backup_of_a_restored_node_keeps_what_was_saved_since_the_loss`
- **Tests:** none

## Known issue

If the clock was fast before a loss, a second backup and restore can lose a bump that was made between the loss and the first restore. Submit it again.

## How it showed

With 60 s of skew, both the bump and its ladder were unknown after the second restore. With 600 s, 101 of 3,000 channels lost a live record, and none did without skew.

## Cause

By reading, [the fork](../forks.md) decides only in the first restore, and the import keeps its higher stamp. Dating it below each record that the fork alone makes later may cure it. That has not been tried.
