# rebuilt-chain-sends-armed-ladders-to-the-top

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of the operator's work
- **Cases:** `rebuild_past_a_damaged_block_raises_no_armed_ladder`
- **Tests:** `a_fired_ladder_keeps_its_deadline_while_the_tip_is_held_below_its_parent`

## How it showed

Thirty armed ladders have fired at height 201, and have 60 blocks left. The node makes its coins again, and must fetch one old block on the way. No new block comes, yet the builder gets their top rungs: 1,024,000 sat for 1,000. A full disk during the rebuild did the same.

## Cause

A node whose tip is held back goes on tending its records. It took a parent that its low chain lacked to be in its next block, and compared the resulting deadline with the builders' height.

The opposite was found by reading. Blocks that a full disk holds back were searched only for the parents of records that had yet to fire. So after a firing and a restart, the deadline receded with each block.

## Fix

While the chain that a node has read is below the builders' or its best header, no fired ladder's deadline comes forward. Held-back blocks are searched for the parents of fired ladders too.

Taking a missing parent to be above the builders' height was rejected. A node that lacks blocks would then never meet that deadline.

## Cost

After a restart, the last known deadline is that of the firing. So if the parent confirmed some blocks later, a rebuild can bring the top rung that many blocks early. So can a node's lag behind blocks that may hold the parent, since it cannot know which does.

By reasoning, reading a held-back block takes one look-up for each output.
