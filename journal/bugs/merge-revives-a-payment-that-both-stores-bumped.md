# merge-revives-a-payment-that-both-stores-bumped

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's random histories of two stores
- **Cases:** `merge_revives_no_payment_that_both_stores_have_bumped`
- **Tests:** none

## Known issue

A merge can reopen a payment that both stores have bumped, if the backup's store got the bump twice. It is sent if the bump is abandoned, so abandon both.

## How it showed

What was superseded stays ended. Each of two stores got a payment and its bump, and the first got the bump again. After the merge the payment was `waiting`. Once the bump was abandoned, the builder got it. d8508d99 does so even without the repeat.

## Cause

By the code: `restamp` in `merge/plan.rs` leaves a lifted repeat the stamp of its first call. That makes the node's bump a repeat of a call from before the node's payment.
