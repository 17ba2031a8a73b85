# long-poll-goes-back-a-block

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** restating the old gateway's tests for a group
- **Cases:** none
- **Tests:** `a_lost_branch_neither_moves_the_tip_on_a_tie_nor_confirms_a_payment`

## How it showed

A client read a new block's hash through a gateway, and at once passed it to `waitfornewblock`. That returned the block before it.

## Cause

A read takes its tip from the member that answers. A long poll took it from the last probe, which was older.

## Fix

A read that finds more work moves the gateway's tip at once, and a probe that began earlier does not move it back.

The same test then showed the tip moving to a block of equal work, which only a leader had that was cut off and did not know it yet. On a tie the gateway now keeps its tip,
and reads no rival branch, unless the leader stays there for longer than a member may lag.
