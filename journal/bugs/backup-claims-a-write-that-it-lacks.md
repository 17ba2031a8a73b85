# backup-claims-a-write-that-it-lacks

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of backups beside wallets' calls
- **Cases:** `later_backup_is_taken_after_one_that_began_during_a_write`
- **Tests:** `a_pause_begins_once_all_that_can_be_read_is_reported_and_stops_no_write_for_good`

## How it showed

A justice is armed just as a backup begins, and is acknowledged. That backup lacks it, as it may. A second backup has it. The disk is lost, and both are restored in their order. The second restore exits 0 with "Restored nothing: the node has had every record of this backup". The justice is -5, and `/health` is 200. It breaks the promise that a restore after a loss takes everything.

It is rare: the case aims at the moment, and needed 11 and 101 tries. No other write may come between the two backups.

## Cause

`Origin::of` in `crates/daemon/src/rpc/origin.rs` takes the position from the store, whose writer raises it after each sync. The snapshot lists what the main loop has applied, which is less until that hears of the write. So both files have the same position. [Spurious failures](backup-fails-beside-a-removal.md) come from the same gap.

## Fix

A snapshot is taken between two commits. The call waits until the store has reported all that it can read, holds back the next commit, and then queues behind those reports at the main loop. If a commit has slipped in all the same, the call gets -28, and the command tries again.

| What lost | Why |
|---|---|
| Give the position that the main loop had last heard of | A position that is too low lets a later backup be skipped too. |
| Take the snapshot only when no write is unreported, and try again | At a busy node there may be no such moment. |
| Freeze the index when the next commit ends | A hung disk would stop backups. |

## Cost

Writes wait while the main loop takes the snapshot, when it could not acknowledge them anyway, and at most a second. Beside a hung disk a backup begins a second later.
