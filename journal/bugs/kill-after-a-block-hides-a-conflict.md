# kill-after-a-block-hides-a-conflict

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a black-box check of the fix for conflict-in-a-wide-family-goes-unseen
- **Cases:** none
- **Tests:** `a_kill_just_after_a_block_does_not_hide_the_conflict_of_an_ancestor_in_it`

## How it showed

A block confirmed a chain of 20. A wallet spent its end at once, and the node was killed just after it had acknowledged that. While it was down the block was undone, and the chain's root was double-spent. The package read as `waiting` for good.

## Cause

A record keeps only 16 young ancestors beyond its parents, and relies on the node's blocks for the rest. It was acknowledged before that block was on the disk, and nobody sends an undone block again.

## Fix

If a record may lack some of its young ancestors, its reply waits for the blocks that are being written. The record takes effect, and goes to the builders, without waiting.

## Cost

Just after a block, such a reply is later by the rest of that block's write. It does not wait for a write that has failed, or that has run for two to four seconds, so that a hung disk leaves no call unanswered. Nor does an import wait. In those cases [the conflict can still go unseen](conflict-of-a-distant-ancestor-goes-unseen.md).
