# rush-of-blocks-refuses-wallets

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_node_that_was_never_away_serves_its_wallets_through_a_rush_of_blocks`, `a_rush_is_no_excuse_on_a_new_link`, `a_rush_is_no_excuse_for_blocks_that_were_made_behind_a_cut`, `a_rush_is_no_excuse_for_many_blocks_or_for_over_a_minute`

## How it showed

In `ferro bench --hostile`, thousands of calls got no verdict, where 33d1d67 had answered all. Every such -28 said that the node was several blocks behind, and came while six full
blocks were spreading ([the runs](../runs/cost-of-the-fixes.md#the-refusals-traced)). A rescue that met such a node was held, and after 3 s refused.

## Cause

[The fix for a node that had been away](woken-node-answers-from-its-old-tip.md) made any node unready that was three blocks behind for a second. But a rush of blocks does that to every node at
once, so a wallet had nowhere to turn. Nor did it make an answer right: a node two hops further had not heard of those blocks, and answered from the same tip.

## Fix

A node stays ready while the blocks that it lacks are news: there are twelve at most, it has trailed for under a minute, and a builder or a peer that it dialled shows them on a link
that is over 20 s old. After a start, a pause or a cut, and when its disk holds the tip back, the second applies as before.

At first the link's age alone made blocks news. But a node keeps its link to a neighbour that is cut off with it, and after the heal it answered from its old tip while twelve old blocks came in.
So the first block that it lacks must also be dated no more than 10 s before it began to trail, and that must have been after its last pause.

Holding calls for longer was not built. It would have made the rescue late instead of refused.

## Cost

During such a rush a node answers from the tip that it has, as it does while one block is on its way. A silence of under 10 s cannot be told from a slow path, so blocks made in it count as news too; a gossip link that is silent for longer is closed.
A node whose clock is over 10 s ahead of the builder's answers -28 in a rush, [unless it has been told so](wrong-clock-misjudges-a-rush.md).
