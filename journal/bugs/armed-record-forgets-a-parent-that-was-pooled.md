# armed-record-forgets-a-parent-that-was-pooled

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of saved records
- **Cases:** `armed_record_of_a_once_pooled_parent_fires_a_block_late`, `armed_record_of_a_once_pooled_parent_never_ends`
- **Tests:** none

## Known issue

It fires a block late, or never ends.

## How it showed

- **Steps, one:** Submit a commitment, then arm its timelocked sweep with `funding`. The partner's commitment confirms. Make 150 blocks. **Expected:** -5. **Got:** `armed`. It keeps its quota.
- **Steps, two:** Arm a justice whose fee coin is the wallet's own pooled change. Stop the node. The cheat confirms. Start the node. It pools the change again. **Expected:** The justice reaches the builder. **Got:** `armed` after 15 s, with one parent confirmed and the other pooled. It waits for the next block.

## Cause

`awaited` has only the parents that were missing at arming (`watch/armed.rs:80`). Only those are indexed (`watch/row.rs:157`), and only those count in `lacks_parent` (`watch/armed.rs:182`). Any other gets an alarm at the next block (`watch/armed.rs:104`). At a start, rows are checked before records are offered (`lib.rs:300`). Lines are those of 5c6418f6.
