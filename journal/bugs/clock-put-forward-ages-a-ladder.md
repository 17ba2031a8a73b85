# clock-put-forward-ages-a-ladder

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `old_blocks_cost_nothing_although_the_nodes_clock_is_put_forward_before_they_come`, `a_new_block_counts_although_the_nodes_clock_is_put_forward`, `a_block_that_was_made_while_the_node_was_suspended_counts`

## How it showed

A node whose clock was an hour slow took a ladder, and the clock was put right. Five older blocks then came from across a partition, and the ladder paid a rung for each.

## Cause

The moment at which a rung was shown is kept by the node's own clock. It was compared with blocks by what the builders said of the new clock.

## Fix

When its clock jumps forward, a node keeps what it knew of the others'. A moment from before the jump moves by as much as the clock is then shown to have gained on the builder, and never by more than the jump.

Moving it by the jump itself would be wrong. The clock of a machine that was suspended jumps too, and the blocks that were made meanwhile must count.

## Cost

Only the last jump is kept, and only in memory. [The rest](ladder-misdates-a-block-it-cannot-check.md) remains.

## Since then

Dates and the asking of clocks are gone. [Heartbeats](../heartbeats.md#ladders) keep this fixed, and its tests now make their new blocks once the builder could have the rung.
