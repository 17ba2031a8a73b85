# armed-record-sends-an-abandoned-parent

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of [the cure for evicted fee coins](../present-parents.md)
- **Cases:** `an_armed_record_brings_back_no_abandoned_payment`
- **Tests:** none

## Known issue

An armed record can send an abandoned payment that it spends from, if that was saved only after the arming or is a further ancestor. Abandon the armed record too.

## How it showed

A justice was armed on the change of a pooled payment. The wallet then submitted that payment, and abandoned it. After it had left every pool, the partner cheated, and the node sent the payment with the justice. If the payment is saved before the arming, it stays ended, but a grandparent comes back even then.

It breaks the promise that what was abandoned stays ended. It is a regression: d8508d99 sends nothing, and leaves the justice armed.

## Cause

`leave_out_parents` in `saved/src/watch/armed.rs` runs only at the arming, and only for direct parents. `Parents::of` takes the row's copy without asking whether its owner has ended it since.

## What would fix it

To pass over a copy that its owner has abandoned, or to say in the manual that an armed record keeps its ancestors. Neither was tried.
