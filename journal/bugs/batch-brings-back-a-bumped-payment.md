# batch-brings-back-a-bumped-payment

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** an independent reading of the line of calls
- **Cases:** `batch_at_a_full_relay_does_not_bring_back_a_bumped_payment`
- **Tests:** `batch_at_a_full_relay_does_not_bring_back_a_bumped_payment`, `calls_around_a_kept_out_payment_are_judged_as_if_each_were_answered_first`

## How it showed

At a full relay, a batch had a bump and then a child of the old payment. Both succeeded, and the old payment confirmed. Sent singly, the child is refused for its missing input.

## Cause

The two calls share no txid and no coin, so the child was drafted at once, with the old payment as a kept-out ancestor. Nothing looked at that ancestor again after the write. Two calls on different connections could do the same. So could a ladder behind a child, whose first rung was chosen without the child's fee.

## Fix

A draft that rests on records outside the pool is judged again when its write is done (`crates/saved/src/calls/grounds.rs`). If it has lost an ancestor, or needs another first rung, its write is taken back and the call starts again.

Letting a call claim its ancestors' coins in the line was considered. But an ancestor may itself still be in the line when the call enters, and all children of one parent would take a sync each.

## Cost

One more dry run for a call with kept-out ancestors, and for a ladder that has a rival while some record is out of the pool.
