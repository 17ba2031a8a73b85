# repeated-restore-leaves-the-node-incomplete

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of restores that are cut short at each of their requests
- **Cases:** `repeat_of_a_restore_says_how_to_complete_the_node`
- **Tests:** `repeat_of_a_restore_says_how_to_complete_the_node`

## How it showed

The connection broke between a restore's last two requests. The restore was run again, and exited 0 with "Restored nothing" and no advice. `/health` stayed 503, unknown txids and `listspends` stayed -28, and by the specification no slot fires meanwhile. A break at any earlier request was mended by the repeat. The manual says that a node counts as complete again after the restore of its backup.

## Cause

`run` in `crates/ferro/src/packages/restore.rs` notes the backup as had, and then calls `markcomplete` separately. The repeat returns at `Verdict::Skip`, without a look at `complete`.

## Fix

[No restore completes a node](restore-of-an-older-backup-says-complete.md) any more, so there is no last call to lose. Every restore to an incomplete node, a skipped one too, says to call `markcomplete`.

## Cost

None beyond that rule's.
