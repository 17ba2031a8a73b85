# merge-revives-a-payment-that-both-stores-bumped

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's random histories of two stores
- **Cases:** `merge_revives_no_payment_that_both_stores_have_bumped`
- **Tests:** `no_merge_revives_a_payment_that_was_bumped`

## How it showed

What was superseded stays ended. Each of two stores got a payment and its bump, and the first got the bump again. After the merge the payment was `waiting`. Once the bump was abandoned, the builder got it. d8508d99 does so even without the repeat.

## Cause

`restamp` in `merge/plan.rs` left a lifted repeat the stamp of its first call, which is from the other clock. That made the node's bump a repeat of a call from before the node's payment.

## Fix

A repeat that wins is lifted with its first call, unless the node had seen that. Our first cure gave it the first stamp of the node's twin. A model of repeated bumps then found the form without a twin, in its thirteenth history: the backup's dearer bump did not end the node's cheaper one.

## Cost

None.
