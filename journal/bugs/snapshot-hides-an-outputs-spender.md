# snapshot-hides-an-outputs-spender

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of the core
- **Cases:** `a_node_from_a_snapshot_does_not_call_a_spent_output_unspent`
- **Tests:** none

## Known issue

At a node that started from a snapshot, `gettxspendingprevout` can answer for an old, spent output as if nothing had spent it.

## Conditions

A channel is funded in block 1 and closed in block 1,022. A pruning relay starts from the snapshot of block 1,024. With `mempool_only` false, it names no spender and gives no error, although the method's help promises error -1 for a spend in a pruned block. A pruning relay that read the blocks names the spender.

## Cause

A snapshot leaves out a fully spent transaction that is 288 blocks old, however lately it was spent (`crates/sync/src/snapshots/pieces.rs`, `push`). `BlockSearch::new` takes an output whose transaction it cannot find for one that never existed, and does not ask `has_forgotten` (`crates/daemon/src/rpc/methods/spends.rs`).
