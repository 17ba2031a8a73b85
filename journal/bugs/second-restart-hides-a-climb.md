# second-restart-hides-a-climb

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_second_restart_does_not_hide_the_blocks_in_the_place_of_a_lost_one`, `a_block_that_was_dated_after_its_child_does_not_count_again_when_it_is_fetched_again`

## How it showed

A model review suspected it. The block that a ladder began on was lost for good, and its node was restarted twice. The block that took its place cost no rung.

## Cause

Such a block counts only once the node has seen the shorter chain, and that was kept in memory. Nor did it count if another came with it.

## Fix

It is in the ladder's note, and holds however many blocks come at once.

A block is taken for one in a lost one's place if it is dated after all that were counted. Only the tips' dates went into that, so a model review made a block from a builder with a fast clock
cost a second rung when it was fetched again. Every counted block's date now does.

## Cost

A note is a byte longer while its blocks are lost, and an older node cannot import it then.
