# unwritten-block-is-acknowledged

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the model review of 33d1d67
- **Cases:** `block_acknowledged_on_a_full_disk_is_lost`, `a_builder_that_cannot_write_loses_no_block`
- **Tests:** `a_builder_that_cannot_write_shows_no_block`

## How it showed

On a full disk `generatetoaddress` returned a block, and peers followed it. After a clean restart the builder had lost it. Where the relays had pruned it, the builder answered -28 for a minute, and then a lower height.

## Cause

A builder treated its own blocks like anyone's: the tip moved and peers heard first, and the store followed. A store that failed counted as one that had finished.

## Fix

A block that this node has signed goes to the store before it enters the header tree (`state/deciding.rs`). If that write fails the block is dropped, so no peer and no client has seen it, and the call gets error -20. While the store is failing, nothing is signed.

Refusing only while the store is known to fail is not enough: the first block after the disk fills would still be announced and lost.

## Cost

A builder's block is announced one synced write later, and takes two commits in place of one. Its outputs are on that builder's disk twice, since the body is written before the ledger has them.
