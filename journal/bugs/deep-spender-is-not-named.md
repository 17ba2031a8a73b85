# deep-spender-is-not-named

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the review of the manual's notes
- **Cases:** none
- **Tests:** `a_spender_is_named_however_deep_its_block_is`

## How it showed

`listspends` said `pruned` for a spend over 4,320 blocks deep, although the node had that block.

## Cause

The search stopped there, so that one call could not have a builder read its whole chain.

## Fix

It goes on to the block that made the output, or to the first that the node lacks. It reads one block at a time, off the main loop, and strangers cannot start it.

## Cost

Watching an output that was spent long ago reads every block since. It is listed as `searching` meanwhile. Not measured.
