# cut-off-node-climbs-ended-ladders

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Cases:** none
- **Tests:** `a_running_node_that_its_gateway_cannot_reach_climbs_no_ladder_that_has_ended`

## Known issue

A running node that its gateway cannot reach goes on climbing a ladder that you abandon meanwhile, for which you get error -20, or that you replace without showing it a rival that spends one of your keys' coins from a rung. Such a node, or one that returns, also shows the top rung of any ended ladder that is still unconfirmed two blocks before its deadline. If that would cost you money, stop a node that the gateway's `/health` names as down, and empty its `saved` directory before you start it.

## Cause

The ending is on the other nodes only. The usual replacement [gives itself away](cut-off-node-outbids-its-wallet.md), and these do not. An abandonment shows nothing on the
network. A rival that spends only a script or an anchor may be the counterparty's.

## What no fix can cure

Take two histories. In one the ladder has ended, and the gateway and the other nodes die or are cut off just afterwards. In the other they die just before, nothing has ended, and
any rival is the counterparty's. The node has the same messages in both. In the second it must climb, since a ladder exists so that the wallet need not be there.

Near the deadline even the wallet's own rival proves nothing. The wallet may have broadcast it elsewhere, and kept the ladder as its safeguard. Then the top rung is promised, and
waiting can lose the channel. In each pair, climbing costs at most a fee that the wallet has signed for.

The gateway cannot help by withholding its answer: it already gives -20 for the abandonment, and a replacement must not wait for a node that may be dead.

## Tried

Holding a ladder for its wallet's own rival, and after [a start or a pause](returning-node-climbs-ended-ladders.md), cured the cases in which the node has any evidence. Holding near the deadline too
was built and undone: the outside check found ladders below their top rungs.

## Left to try

The two histories need the other nodes dead or cut off. Usually they live, and reach the same builders as the node that the gateway cannot. They could tell each builder that a ladder has ended, and the
builder could tell those who offer its rungs. A hash of an unshown rung would prove that the word comes from a copy of the ladder, and the node would hold it as for its wallet's own rival.
That would cure the usual case. It takes two new messages and a bounded table at each builder, and was not built.
