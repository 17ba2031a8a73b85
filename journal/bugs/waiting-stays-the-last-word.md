# waiting-stays-the-last-word

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a black-box check of the fix for full-node-revives-packages-in-events
- **Cases:** none
- **Tests:** `a_node_that_has_yet_to_hear_of_an_ending_does_not_revive_the_package`, `a_node_that_has_not_buried_a_package_is_heard_on_it`, `an_ending_that_only_one_node_has_told_hides_no_confirmation`

## How it showed

A bump reached one healthy node by gossip before the gateway's call did. The gateway's stream told `ended` for the old package, and then that node's `displaced` and `waiting`. If the node was killed just then, `waiting` stayed the last word, with no `missed`.

## Cause

Whatever no other node had told was taken for news, even from a node that had yet to hear of the ending.

## Fix

Once a call has ended a package, a node's news of it is dropped until that node tells the ending too, or saves the package anew. A burial does not count, since a node that is a block behind may never come to it.

At first all such news was dropped. A black-box check of the fix lost `confirmed` that way, when the only node that had the ending died. Now only `displaced`, `waiting` and `restored` are.

## Cost

The gateway remembers events for 10 s. A node that lacks the ending for longer is heard again, unless [it cannot save](full-node-revives-packages-in-events.md).
