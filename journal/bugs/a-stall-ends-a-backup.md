# a-stall-ends-a-backup

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_backup_and_a_restore_wait_for_a_node_that_is_not_ready`

## How it showed

In [two wide runs of the gateway](../runs/gateway.md) on starved cores, `ferro packages backup` failed with error -28 at a node that had been given no fault. It said so, and replaced no earlier backup.

## Cause

A node that has stalled is not ready until its peers have confirmed its tip. A backup gave up at the first such answer, however far it had got, and a restore counted those records as failed.

## Fix

Both send the calls again, from the first that got -28, for up to 20 s.

## Cost

At a node that stays unready, the error comes 20 s later, and a restore stops there.
