# rush-of-blocks-refuses-wallets

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `a_node_that_was_never_away_serves_its_wallets_through_a_rush_of_blocks`, `a_rush_is_no_excuse_on_a_new_link`, `a_rush_is_no_excuse_for_many_blocks_or_for_over_a_minute`

## How it showed

In `ferro bench --hostile`, thousands of calls got no verdict, where 33d1d67 had answered all. Every such -28 said that the node was several blocks behind, and came while six full
blocks were spreading ([the runs](../runs/cost-of-the-fixes.md#the-refusals-traced)). A rescue that met such a node was held, and after 3 s refused.

## Cause

[The fix for a node that had been away](woken-node-answers-from-its-old-tip.md) made any node unready that was three blocks behind for a second. But a rush of blocks does that to every node at
once, so a wallet had nowhere to turn. Nor did it make an answer right: a node two hops further had not heard of those blocks, and answered from the same tip.

## Fix

A node stays ready while the blocks that it lacks are news: there are twelve at most, it has trailed for under a minute, and a builder or a peer that it dialled shows them on a link
that is over 20 s old. After a start, a pause or a cut, and when its disk holds the tip back, the second applies as before.

Holding calls for longer was not built. It would have made the rescue late instead of refused.

## Cost

During such a rush a node answers from the tip that it has, as it does while one block is on its way. If a link is silent for a while without breaking, and three to twelve blocks are made meanwhile, those count as news too.
