# backup-claims-a-write-that-it-lacks

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of backups beside wallets' calls
- **Cases:** `later_backup_is_taken_after_one_that_began_during_a_write`
- **Tests:** none

## Known issue

A lone node's backup that begins just as a call is written can claim that call without having it. Once it is restored, a later backup with no further call is skipped, so restore the newest first.

## How it showed

A justice is armed just as a backup begins, and is acknowledged. That backup lacks it, as it may. A second backup has it. The disk is lost, and both are restored in their order. The second restore exits 0 with "Restored nothing: the node has had every record of this backup". The justice is -5, and `/health` is 200. It breaks the promise that a restore after a loss takes everything.

It is rare: the case aims at the moment, and needed 11 and 101 tries. No other write may come between the two backups.

## Cause

`Origin::of` in `crates/daemon/src/rpc/origin.rs` takes the position from the store, whose writer raises it after each sync. The snapshot lists what the main loop has applied, which is less until that hears of the write. So both files have the same position. [Spurious failures](backup-fails-beside-a-removal.md) come from the same gap.
