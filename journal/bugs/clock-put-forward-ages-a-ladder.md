# clock-put-forward-ages-a-ladder

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a developer or a reviewer of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `old_blocks_cost_nothing_although_the_nodes_clock_is_put_forward_before_they_come`, `old_blocks_cost_nothing_although_the_nodes_clock_is_put_forward_while_it_is_down`, `no_setting_of_the_nodes_clock_changes_a_climb`, `a_new_block_counts_although_the_nodes_clock_is_put_forward`, `a_block_that_was_made_while_the_node_was_suspended_counts`

## How it showed

A node whose clock was an hour slow took a ladder, and the clock was put right. Five older blocks then came from across a partition, and the ladder paid a rung for each.

## Cause

The moment at which a rung was shown was kept by the node's own clock. It was compared with blocks by what the builders said of the new clock.

## Fix

That moment is kept by the [common time](../../crates/node/src/clocks.rs): the node's clock, corrected by as much as all who have told it the time agree on. Setting the clock does not move that. If nobody has answered since the clock was set, the note says so, and the moment is kept by the node's own.

The first fix remembered the last jump forward, in memory. It missed a clock that was set back, or twice, or while the node was down, and it is gone.
Moving the moment by the jump itself would be wrong. The clock of a machine that was suspended jumps too, and the blocks that were made meanwhile must count.

Both were run on 216 histories, with two old blocks and a new one behind a cut, and clocks that were right or an hour off. Every wrong one paid too much.

| Histories that came out right | Of | The last jump | The common time |
|---|--:|--:|--:|
| Every builder's clock is right | 54 | 21 | 54 |
| One builder's is wrong | 162 | 60 | 102 |

## Cost

Twelve of those 162 were right before and are not now: the node's clock was set just before the ladder, and one of two builders' was wrong. [That and the rest](ladder-misdates-a-block-it-cannot-check.md) remain.
Notes keep their length. An older node that imports one which is by the node's own clock reads only its second. A note that an older program wrote under a wrong clock is misread by that error, until its ladder's next climb.
