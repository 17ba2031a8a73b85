# events-miss-a-change-of-tip

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a black-box check of the clients and connectors
- **Cases:** none
- **Tests:** `a_listener_is_not_left_with_a_confirmation_that_only_a_lost_member_had`, `a_confirmation_that_was_shown_is_not_taken_back_by_a_read`

## How it showed

One of a gateway's nodes had a block that confirmed a package, and died. The others went on by a rival branch, or stayed a block lower. The stream's last word was `confirmed`, with no `revived` and no `missed`, while the status was `pooled`.

## Cause

Only a node that has had a block can tell that it was undone, and gaps went only by how many nodes were heard. An event did not count as showing a tip either, so reads could go back behind it.

## Fix

The gateway tells `missed` when its tip moves to nodes that were not heard on the tip before. An event with a height shows that tip, as a read does.

At first that left out a tip on which nobody was heard any more, since that is a gap already. But a node's stream ends a moment before it counts as down, and the black-box check's script showed that such a gap is too short to be told.

## Cost

A tie between the gateway's nodes can end with a `missed` that was not needed. If the only node that had a block dies after telling of it, reads get -28 until another has that much work.
