# lock-released-before-the-last-write

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `lock_is_held_until_the_last_write_to_the_chain`, `stopping_node_writes_after_it_has_given_up_its_lock`
- **Tests:** `the_lock_outlasts_the_storage_since_a_job_may_still_write`

## How it showed

A node was stopped while it saved a block, and another started as soon as the lock allowed. The first then wrote over the second's ledger, which denied a confirmed coin.

## Cause

The lock went with the main loop. Jobs were waited for only after that, and merges never.

## Fix

The node never releases the lock. The end of the process does, or the `exec` of a self-restart.

## Cost

A successor waits for the old process to exit.
