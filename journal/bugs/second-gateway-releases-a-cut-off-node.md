# second-gateway-releases-a-cut-off-node

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a black-box check of the fix for new-disk-climbs-a-stale-ladder
- **Cases:** none
- **Tests:** `a_member_that_has_missed_an_ending_climbs_nothing_while_it_cannot_hear_of_it`

## How it showed

Two gateways served three nodes. One node was cut off or paused while a ladder was replaced at the others. It came back as the second got a new disk, and the third was six seconds late.
The idle gateway released it at once, and it outbid the wallet's 5,000 sat with a rung of 20,000 or 900,000.

## Cause

A node that kept running became [unsound](restarted-nodes-list-too-little.md) only if it had missed a change. A gateway knows only of its own changes, so to the idle one the node had missed nothing.

## Fix

A node that a gateway has seen down is taken to have missed a change. It makes no other node sound until that is made up for, and it becomes unsound if only unsound nodes make up for it.
The black-box check's case failed in both of two runs before, and passed six of six after.

It is not unsound merely for having been down. Then the last node that is up would answer no reads after one missed probe. Nodes that were only cut off together still vouch for each other, as the second test shows.

## Cost

Say one of three nodes is down, and the second restarts while the gateway cannot reach the third. Until the first is back, reads of the pool are -28, and each doubt holds a ladder for two minutes unless its deadline is near.
One missed probe of the third while the other two are down is enough, however long before. That was so already if the gateway had carried a change meanwhile. A gateway that has not seen the node down [still releases it](cut-off-node-climbs-ended-ladders.md).
