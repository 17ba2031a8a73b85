# quick-catch-up-skips-the-refill

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of the core
- **Cases:** `a_builder_that_catches_up_quickly_reads_its_peers_pools`
- **Tests:** `a_builder_that_catches_up_quickly_reads_its_peers_pools`

## Conditions

A builder misses 20 blocks and 3,000 payments, and is asked for a block as soon as it has the tip. The block is empty, although rule 7 says that a builder which has fallen behind first reads its peers' pools. If it is also paused for 2 s, the block has them all. With timed blocks, its turn would have to come just after it has caught up.

## Cause

Only a start, a pause or being unready makes a refill due (`crates/node/src/building/refill.rs`). A node that is behind becomes unready only after a second (`LAG` in `crates/sync/src/readiness/mod.rs`).

## Fix

A refill is also due once three blocks have joined the chain that the node lacked together, unless they were a rush of new ones. Headers alone cause none.

## Cost

Such a builder's next block waits for its peers' pools, as after a pause: up to 2 s if one peer is silent.
