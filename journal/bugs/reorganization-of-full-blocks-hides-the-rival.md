# reorganization-of-full-blocks-hides-the-rival

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on records at the limits
- **Cases:** `a_conflict_in_a_reorganization_of_full_blocks_comes_with_its_rival_and_height`
- **Tests:** `a_conflict_has_its_rival_and_height_although_its_block_is_not_kept`

## How it showed

Two blocks give way to three full ones, and the first of those, at height 2, has a rival of a saved close. The wallet's `conflicted` event says height 4, and its `by` is empty. So is that of `displaced`, so no event has the rival, whose witness a Lightning wallet needs. No `missed` tells it to look elsewhere. With blocks of 100,000 transactions both fields are right. When five blocks gave way to six full ones, it was so for every conflict in the first four: each was put at the tip. It breaks the promise on events, and rpc.md's "`by` has it in hex, if the node saw its block arrive".

## Cause

The node keeps the latest 500,000 transactions of the blocks that have joined. It dropped the older ones in the same step that added them, so before any record was reconciled. f7429a71 does it too.

## Fix

A block that is dropped before it has been read leaves its conflicts behind, as one that is read from the disk does. Reconciliations wait for that.

## Cost

After such a reorganization, records wait until those blocks have been read. Their conflicts may take 64 MiB.
