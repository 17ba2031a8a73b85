# armed-record-sends-an-abandoned-parent

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for evicted fee coins](../present-parents.md)
- **Cases:** `an_armed_record_brings_back_no_abandoned_payment`
- **Tests:** `an_armed_record_brings_back_no_abandoned_payment`

## How it showed

A justice was armed on the change of a pooled payment. The wallet then submitted that payment, and abandoned it. After it had left every pool, the partner cheated, and the node sent the payment with the justice. If the payment is saved before the arming, it stays ended, but a grandparent comes back even then.

It breaks the promise that what was abandoned stays ended. It is a regression: d8508d99 sends nothing, and leaves the justice armed.

## Cause

`leave_out_parents` in `saved/src/watch/armed.rs` runs only at the arming, and only for direct parents. `Parents::of` takes the row's copy without asking whether its owner has ended it since.

## Fix

A row passes over a copy that its owner has abandoned.

## Cost

The record then lacks that parent, and stays armed.
