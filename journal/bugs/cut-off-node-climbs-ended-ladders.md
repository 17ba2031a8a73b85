# cut-off-node-climbs-ended-ladders

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** none
- **Tests:** `a_running_node_that_its_gateway_cannot_reach_climbs_no_ladder_that_has_ended`

## Known issue

A node that keeps running and still reaches the network, but that its gateway cannot reach, goes on climbing a ladder that you replace or abandon meanwhile, and that can confirm. The same goes for a node that returns near or after the ladder's deadline. If that would cost you money, stop a node that the gateway's `/health` names as down, and empty its `saved` directory before you start it.

## Cause

The node sees exactly the same whether its gateway is cut off from it and has ended the ladder at the other nodes, or is switched off and has
ended nothing. In the second case it must climb: a ladder exists so that the wallet need not be there. No rule at the node can be right in
both, so the deadline comes before thrift.

## Tried

A node that has been [down or paused](returning-node-climbs-ended-ladders.md) does know that it may have missed something, and now waits. Climbing
only while a gateway is heard would close the rest, but would leave every ladder on its rung whenever the wallet's machine is off.
