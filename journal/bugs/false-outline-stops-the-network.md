# false-outline-stops-the-network

- **State:** fixed
- **Rank:** 1
- **Kind:** security, crash or hang
- **Found by:** a model's test with a scripted builder that signs false outlines
- **Cases:** `invalid_block_with_a_false_outline_stops_no_node`, `empty_block_with_a_false_witness_commitment_is_refused`
- **Tests:** `an_empty_block_s_outline_proves_its_only_page`, `empty_block_with_a_false_witness_commitment_is_refused`

## How it showed

[A builder](../../docs/security.md) "cannot make a node accept an invalid block", and can stall the others for 30 s at most. A script with the key of one builder in three signed a block with only a coinbase, which commits to a false root of wtxids. It showed that to one relay for a second, as a stranger.

- If the block is otherwise valid, every node accepts it.
- If its coinbase also pays too much, every node passes it on, and then tries it again every 2 s without end. No builder makes a block, and `/health` blames the disk.
- With three more blocks on top, or after a restart, `submitpackage` and reads get -28. After a restart, so does `invalidateblock`.

With a true commitment, the same invalid block is refused, and the chain goes on.

## Cause

A page is checked when its last missing transaction comes. The coinbase comes with the outline, so the only page of an empty block lacks none, and `Body::new` in `sync/src/blocks/download.rs` counts it as checked. `Outline::proved` does not compare it with the coinbase either.

`chain/src/state/job.rs` takes an invalid block that does not match its outline for damage on this node's disk. So the block is never ruled out, and stays the best.

## Fix

An outline of one transaction is proved only if its page is that transaction's leaf. Every other page has a transaction that must be found or fetched, and is checked then. So each body that reaches validation matches its outline, and the block counts as withheld, like any other without a true body.

## Cost

One comparison for an empty block. Nodes of d8508d99 still accept such a block if it is otherwise valid, so a hostile builder can split them from the others until they upgrade.
