# cut-off-node-climbs-ended-ladders

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_member_that_has_missed_an_ending_climbs_nothing_while_it_cannot_hear_of_it`

## Conditions

A running node that no gateway can reach can climb a ladder that you abandon meanwhile, for which you get error -20, or that you replace without showing it a rival that spends one of your keys' coins from a rung. Run a gateway beside each node too: the ending then reaches it with the next comparisons, in about a second and a second more for each 200,000 records, if it can reach any node that has it. Without those it stops only once another node's word comes through a builder. A flood at the builders can delay that word. None comes if no builder has courier links to both nodes, if they have none of their last 16 runs of gateways or nodes in common, or if the node has never been refilled or got its copy by a call that the others have not heard of. Either news can come after a block or the replacement. If every node that saved the ending is down or has lost its disk, the others climb after waiting two minutes for it, or at once if a second gateway compares them that has neither carried the ending nor seen them down since. Such a node, or one that returns, also shows the top rung of any ended ladder that is still unconfirmed two blocks before its deadline. If that would cost you money, stop a node that the gateway's `/health` names as down, and empty its `saved` directory before you start it.

## Cause

The ending is on the other nodes only. The usual replacement [gives itself away](cut-off-node-outbids-its-wallet.md), and the other nodes [send word](cut-off-node-hears-of-no-ending.md) of any ending.
That takes two hops, by a path that can be down. A rival that spends only a script or an anchor may be the counterparty's.

## Tried

Holding a ladder for its wallet's own rival, after [a start or a pause](returning-node-climbs-ended-ladders.md), and on another copy's word, cured the cases in which the node has any evidence. Holding near the deadline too
was built and undone: the outside check found ladders below their top rungs.

At first the word was lost if no builder held the rung, and strangers could drown it. [Secret names](word-of-an-ending-goes-astray.md) cured both. A flood can still delay it, like anything else on a link that has no credit.
Sending it without regard to the builder's share [got the link paused](endings-get-a-courier-paused.md), which holds up the word and the next rescue alike.

The names need a bound, since each start makes a new writer and a builder keeps them for every link. Two nodes with none in common look like the old and the new home of a ladder that was moved.
While those did hear each other, an abandonment at the old one stopped the live ladder.

**Climbing only on a gateway's fresh word.** A node asked for a comparison before any climb, unless it had had one in the last second. That passes the first test above. But a live ladder whose gateway was off then stayed on its lowest rung
while seven blocks passed it over, and jumped to the top two blocks before its deadline: 24,000 sat, where it would have offered 4,000 after the first block. Five tests of ladders that must climb failed.
A gateway is off whenever its wallet's machine is, which is when a ladder is needed. So this was not kept.

**A link between the nodes.** A gateway keeps nothing and any number may run, so one beside each node is that link. It needs no builder, and carries the ending itself. With the courier off, 20 ladders were abandoned at two of three nodes.
The third climbed all 20. With a gateway beside each node it climbed none, and had each ending within 0.6 s. Three more gateways cost each idle node 7% of a core in a test build, and each took as much itself.
The guide now sets that up.
It is not done unasked, because it takes a route from each node's machine to the others' RPC ports, which only the operator can open.

**Doubting a node that has been down.** That cured [a second gateway's release](second-gateway-releases-a-cut-off-node.md) of a node that it had seen down, and [a wait that ran during an outage](outage-shortens-a-ladders-hold.md).

## Why no fix was possible without a log

What is left is a node that no news has reached yet by any route that it has, and one whose deadline is near.

Take two histories. In one the ladder has ended, and the gateway and the other nodes die or are cut off just afterwards. In the other they die just before, nothing has ended, and
any rival is the counterparty's. The node has the same messages in both. In the second it must climb, since a ladder exists so that the wallet need not be there.
Word that is still on its way, or that a flood holds up, leaves the same two histories.
So does a node that stays down after all the others have restarted: it may hold the only copy of an ending, or nothing, and it may never return. Any wait for it is either too short for the first or strands a live ladder in the second.

A second gateway that has seen the node up all along has the same two histories, if the others fail before its next comparison has copied the ending. To doubt that node is to hold every ladder, and refuse every read, whenever two others fail.

Near the deadline even the wallet's own rival proves nothing. The wallet may have broadcast it elsewhere, and kept the ladder as its safeguard. Nor does another node's word: the wallet may have
restored the ladder here, and abandoned it at the machine that it was leaving. Then the top rung is promised, and waiting can lose the channel. In each pair, climbing costs at most a fee that the wallet has signed for.

The same move is why a node heeds no word unless it has a gateway to ask, and none about a submission that the teller has not seen.

The gateway cannot help by withholding its answer: it already gives -20 for the abandonment, and a replacement must not wait for a node that may be dead.

## Fix

The gateway's own replication, which all of the above describes, is gone. Several nodes behind a gateway are now [a group](../../docs/replication.md).
A member without a leader climbs only for its deadline [or a rival](../without-a-leader.md), and an abandonment's reply names it: `a_member_that_has_missed_an_ending_climbs_nothing_while_it_cannot_hear_of_it`.
