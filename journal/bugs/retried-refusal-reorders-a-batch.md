# retried-refusal-reorders-a-batch

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of the fixes of groups and gateways
- **Cases:** `batch_keeps_its_order_at_a_leader_that_is_late_for_a_block`
- **Tests:** `batch_keeps_its_order_at_a_leader_that_is_late_for_a_block`

## How it showed

If a group's leader is late for a block that the gateway has shown, an earlier call of a batch can undo a later one.

The gateway shows block 2, and a new leader gets it 0.3 s after a batch comes. The batch has a ladder that is locked until that block, and then a package of 5,000 sat that replaces it. The ladder gets success, and the package -20. The package is saved and then ended, and the ladder outbids it with 8,000 sat. If the leader has the block, both succeed and the builder holds 5,000 sat. The specification says that "calls, batches included, are judged in one order".

A plain package in the ladder's place is refused with `insufficient fee`, for a conflict with the call after it. An `abandonpackage` in the bump's place gets -20, and its package stays `pooled`.

5c6418f6 keeps the order. This came with the fix of [gateway-refuses-by-a-lower-tip-than-it-shows](gateway-refuses-by-a-lower-tip-than-it-shows.md).

## Cause

`ask_leader` in `crates/gateway/src/changes.rs` takes a premature refusal for no verdict, as it does a void. But a void halts the batch at the leader, and a refusal does not. So the later calls are committed. The refused one is then sent again, and `next_after` in `crates/gateway/src/ledger.rs` gives it an `after` that includes them.

## Fix

A leader that may lack a shown block gets one call at a time, so nothing is judged behind a refusal that is no verdict.

That is not enough, since the rescues behind it are still parked, and the leader may adopt one. So in such a batch a call is *passed* once a later one may have taken effect. It keeps its `after`, so the leader finds it void if it bears on the later call. It is then not sent again.

## Cost

While the leader is not known to have the shown block, each call of a batch takes a commit of its own. A passed call that is void gets -20 or -28, where a leader with the block would have given a verdict. Both were reasoned, not measured.
