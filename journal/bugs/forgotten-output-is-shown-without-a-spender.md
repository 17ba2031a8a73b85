# forgotten-output-is-shown-without-a-spender

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of the interfaces
- **Cases:** `forgotten_output_is_not_shown_without_a_spender`
- **Tests:** none

## Known issue

On a node that has started from a snapshot, `gettxspendingprevout` with `mempool_only` false answers for a long-spent output as it does for an unspent one.

## Conditions

The method promises an error for an output that was spent before the blocks that it can read. A relay that does not prune started from a snapshot at height 1,500, and was still fetching the old blocks. For an output that was spent in block 1 it gave a result with no spender. The builder did not. `getindexinfo` also says `synced` while old blocks are lacking.

## Cause

`BlockSearch::new` in `crates/daemon/src/rpc/methods/spends.rs` takes an output whose transaction it cannot locate for one that never existed. It does not ask `has_forgotten`, as `getrawtransaction` and `listspends` do.
