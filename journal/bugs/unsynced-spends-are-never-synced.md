# unsynced-spends-are-never-synced

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a black-box check of the fix for lost-spends-hide-a-conflict
- **Cases:** none
- **Tests:** `a_record_whose_parent_was_already_pruned_is_not_said_to_wait_after_starting_over`

## How it showed

A relay with a small `chain.keep_bytes` was killed between writing a `.spends` file and syncing it. It restarted and pruned the block, and then the power was cut. A package that it saved afterwards read `waiting` when
[its pruned ancestor lost a reorganization](conflict-of-a-pruned-parent-goes-unseen.md), in 2 runs of 2. Neither fault did that alone, and bce0f29 said `conflicted`.

## Cause

Since [refused spends are kept](lost-spends-hide-a-conflict.md), a file that reads well is not written again, so that a commit that is retried cannot spoil it. But it also reads well while it is only in the kernel's cache.

## Fix

Such a file is synced. If that fails, the spends stay in memory and are written again, like any that the disk refuses. The same run now says `conflicted`, 2 times of 2.

## Cost

One sync when a commit that prunes a young block is tried again.

## Replaced

That mechanism is gone. Such a record is now [`unknown`](../unknown-state.md).
