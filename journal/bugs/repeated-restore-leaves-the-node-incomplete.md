# repeated-restore-leaves-the-node-incomplete

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of restores that are cut short at each of their requests
- **Cases:** `repeat_of_a_restore_that_was_cut_short_completes_the_node`
- **Tests:** none

## Known issue

If a lone node's restore is cut short at its last call, a second restore exits 0 with "Restored nothing", and the node stays incomplete. Add `--merge`, or call `markcomplete`.

## How it showed

The connection broke between a restore's last two requests. The restore was run again, and exited 0 with "Restored nothing" and no advice. `/health` stayed 503, unknown txids and `listspends` stayed -28, and by the specification no slot fires meanwhile. A break at any earlier request was mended by the repeat. The manual says that a node counts as complete again after the restore of its backup.

## Cause

`run` in `crates/ferro/src/packages/restore.rs` notes the backup as had, and then calls `markcomplete` separately. The repeat returns at `Verdict::Skip`, without a look at `complete`.
