# snapshot-hides-an-outputs-spender

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of the core
- **Cases:** `a_node_from_a_snapshot_does_not_call_a_spent_output_unspent`, `forgotten_output_is_not_shown_without_a_spender`
- **Tests:** `forgotten_output_is_not_shown_without_a_spender`

## How it showed

A channel was funded in block 1 and closed in block 1,022. A pruning relay started from the snapshot of block 1,024. With `mempool_only` false, `gettxspendingprevout` named no spender and gave no error.

The independent test of the interfaces found the same at a relay that was still fetching old blocks. There `getindexinfo` also said `synced`.

## Cause

A snapshot leaves out a fully spent transaction that is 288 blocks old, however lately it was spent. The search took an output whose transaction it could not find for one that never existed.

## Fix

At a node that may have forgotten transactions, such an output is an error: -28 while the old blocks are coming, and otherwise -1. `synced` is false until they have come.

## Cost

Such a node gives that error for an output that never existed too, since it cannot tell the two apart.
