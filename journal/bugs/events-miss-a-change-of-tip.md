# events-miss-a-change-of-tip

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a black-box check of the clients and connectors
- **Cases:** none
- **Tests:** `a_gap_is_told_when_the_tip_moves_to_nodes_that_never_had_the_last`, `a_confirmation_that_was_told_is_not_taken_back_by_a_read`, `the_tip_jumps_when_the_only_node_on_it_falls_silent_and_then_goes_down`

## How it showed

One of a gateway's nodes had a block that confirmed a package, and died. The others went on by a rival branch, or stayed a block lower. The stream's last word was `confirmed`, with no `revived` and no `missed`, while the status was `pooled`.

## Cause

Only a node that has had a block can tell that it was undone, and gaps went only by how many nodes were heard. An event did not count as showing a tip either, so reads could go back behind it.

## Fix

The gateway tells `missed` when its tip moves to nodes that were not heard on the tip before. An event with a height shows that tip, as a read does.

At first that left out a tip on which nobody was heard any more, since that is a gap already. But a node's stream ends a moment before it counts as down, and the black-box check's script showed that such a gap is too short to be told.

## Cost

A tie between the gateway's nodes can end with a `missed` that was not needed. If the only node that had a block dies after telling of it, reads get -28 until another has that much work.
