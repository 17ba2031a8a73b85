# hung-disk-is-healthy

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a black-box check of the operator's tools
- **Cases:** none
- **Tests:** `a_write_that_hangs_counts_as_failing_until_it_ends`

## How it showed

A relay's syncs stopped returning. For 50 s no `submitpackage` was answered, while `/health` said `ok` and no alert could fire. So wallets that choose nodes by their health kept choosing it.

## Cause

Only a write that returned an error counted against the disk.

## Fix

A write of saved packages that has taken over 5 s counts as failing until it ends. `/health`, `ferro_saved_failing` and a gateway's health all go by that.

## Cost

A node with a very slow disk reads as degraded, and so may one that has just woken from a pause. A node learns of a hung disk only by writing, so the first wallet to call still waits.
