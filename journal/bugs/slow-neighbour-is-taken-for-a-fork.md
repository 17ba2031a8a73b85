# slow-neighbour-is-taken-for-a-fork

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_neighbour_that_is_slow_to_follow_is_not_taken_for_a_fork`

## How it showed

In `ferro bench --hostile`, six blocks took longer to spread than at 33d1d67, and ordinary payments were late ([the runs](../runs/cost-of-the-fixes.md#the-reorganization-traced)).
In a profile of a full run, the dearest function of the nodes' own was the lookup of a listed transaction among those that our side of a fork has confirmed.

## Cause

[The fix for rulings](ruled-out-branch-hides-its-payments.md) took any ready peer for a fork once its tip had been lower than ours for four seconds. In a rush of blocks or a reorganization, many are.
Each node that was ahead then listed its own blocks, read the losing branch again, and paged through the slow peers' pools, which still held all that it had confirmed. That took time from the very nodes that were behind.

## Fix

The four seconds apply only where there is a sign of a ruling or of a partition: we have ruled out the peer's tip, it has gone down from a higher one, or the link is new. Any other peer gets 30 s.
The time starts again whenever a peer moves along our own branch.

## Cost

If a peer rules out a block before it has ever announced it, on a link that is over 20 s old, its pool is synced after 30 s and not after four. Gossip crosses that link all the while.

This removes one cause of the benchmark's late payments, and not all. The first full run with it, on a busy machine, still failed its gates.
