# ldk-example-sticks-on-an-orphaned-start

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a black-box check of the fix for ldk-example-skips-blocks
- **Cases:** none
- **Tests:** `the_chain_is_followed_although_no_node_has_the_block_of_the_start`

## How it showed

The Lightning example started on a block that one node had. The block lost a fork, and that node died. Every `step` then failed with "Block not found", so no cheat would have been seen.

## Cause

[An earlier fix](ldk-example-skips-blocks.md) stopped keeping the first header, and asked the node for it at each step.

## Fix

That header starts in the example's cache.

## Cost

None. If the start's parent loses too, LDK still needs a node that has that one's header, as it always did.
