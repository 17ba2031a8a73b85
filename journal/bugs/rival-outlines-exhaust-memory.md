# rival-outlines-exhaust-memory

- **State:** open
- **Rank:** 2
- **Kind:** security, crash or hang
- **Found by:** a model's test with a scripted builder that signs false outlines
- **Cases:** `outlines_of_rival_blocks_take_bounded_memory`
- **Tests:** none

## Known issue

A builder that signs many rival blocks with huge outlines can take 66 MB of a node's memory for each link that shows one.

## How it showed

[A peer](../../docs/security.md) can waste only "a bounded amount of work", and a builder that withholds a block can only stall the others. A script signed rivals for the next block, each with an outline of 2²¹ transactions that do not exist. It showed each on a stranger's link of its own.

Thirty outlines, of 8 MB in all, took a builder from 29 MB to 2,025 MB within a second. It grows with the links, so a hundred would take over 6 GB. It is the same in a network whose blocks cannot hold a hundredth as many transactions.

## Cause

`Body::new` in `sync/src/blocks/download.rs` makes a slot, a mark and an entry in a set for each transaction that the outline counts. The count is not held against the network's block size. `MAX_TXS_AHEAD` in `fetching.rs` bounds only blocks whose parents are lacking, so each rival for the next height gets a body of its own.
