# snapshot-forgets-what-blocks-cost

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of the core
- **Cases:** `a_node_that_starts_from_a_snapshot_knows_what_blocks_cost`
- **Tests:** none

## Known issue

A node that has just started from a snapshot can estimate 1 sat/vB where blocks cost 50.

## How it showed

- **Steps:** Make 60 full blocks at 50 sat/vB. Start a node whose only peer prunes.
- **Expected:** `blockprice` 50 and a conservative estimate of 52, as at a node that read the blocks.
- **Got:** Both are 1 sat/vB, and `/health` is 200 with no warning. It lasts until two more blocks have come. A node that keeps every block said the same after it had fetched the old blocks.

## Cause

Only validation gives a block its prices. `recent_prices` stops at the first block without any (`crates/chain/src/state/mod.rs:332`). `crates/node/src/prices/going.rs:106` and `forecast.rs:91` then take the missing blocks for empty ones, as on a new chain. Lines are those of 5c6418f6.
