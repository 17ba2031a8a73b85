# gateway-is-silent-in-a-long-gap

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the gateway's wide fault test
- **Cases:** `a_package_or_a_gap_is_told_during_a_refill`
- **Tests:** `a_listener_is_not_left_with_a_confirmation_that_only_a_lost_member_had`

## How it showed

In seed 8217 of [the wide test](../runs/gateway.md), a gateway told nothing of an acknowledged package, and `missed` came only 6 s later.

## Cause

A node's events are ignored while it is being refilled, and for ten seconds that left too few. The gateway told `missed` when such a gap began and when it ended. A wallet that asked for its statuses at the first then heard nothing, for as long as the refills took.

## Fix

The gateway repeats `missed` every two seconds while enough nodes are up and too few are heard. If too few are up, it does not: that can last for days, and the wallets' questions would all go to the last node.

A model review found another silent gap. Two nodes that were cut off from their peers counted as enough, although only the third had the blocks. What was confirmed while that one was away or being refilled was never told. Now there is a gap too while no node on the gateway's tip is heard.

## Cost

Wallets that ask for statuses at each `missed` ask more often during such refills, and twice if a node that is being refilled is the first to get a block.
