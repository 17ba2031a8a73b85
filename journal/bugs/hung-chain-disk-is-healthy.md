# hung-chain-disk-is-healthy

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a black-box check of the operator's tools
- **Cases:** none
- **Tests:** `a_node_whose_chain_hangs_is_not_healthy`, `nor_is_a_builder_that_hangs_over_its_own_block`

## How it showed

The syncs of a builder's chain stopped returning. For 40 s and 40 blocks its own never left, while `/health` was 200 and no alert could fire: 4 runs of 4, one of them at a relay.

## Cause

Only an error counted as a failure of the chain's store. [The cure for saved packages](hung-disk-is-healthy.md) needs a wallet's call to notice anything.

## Fix

A commit that has run for 30 s shows in `/health` and in `ferro_chain_store_failing`. A black-box check of the fix found that no timer ran for a builder's own block. One now runs during any commit.

## Cost

A node that is starved enough to take that long is `degraded` until the commit ends.
