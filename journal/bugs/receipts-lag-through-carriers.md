# receipts-lag-through-carriers

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the promise check, as S27 and S28
- **Cases:** `receipts_expire_while_another_builder_is_silent`, `refusal_stands_after_a_child_has_paid`
- **Tests:** `a_few_questions_keep_thousands_of_receipts_standing_although_one_builder_is_silent`, `a_refusal_ends_when_a_strangers_child_lifts_the_payment_over_the_floor`

## Conditions

A package went through carriers. One builder that seems ready does not answer for it, or lacks it. Twelve seconds later the receipts of the builders that do hold it expire.
The profiles `floors`, `gossip+floors` and `scarce` of the promise check show that in some runs, and the first case shows it in all.

A refusal for the floor also stays in `refusing` after a stranger's child has paid for the package. That takes 4 s on an idle node, and took 8 s with full pools. The second case allows 10 s.

These answers are late, and none is invented: `holding` errs only downwards, and each refusal was given and shows its true age. The builders kept the packages.

## Cause

While a parcel waits for any builder, its retries go only to those that are missing, and it takes no part in the rounds that renew the others' receipts.
A builder gives notice when a transaction leaves its pool, but not when one that it refused for the floor enters.

## Fix

[Receipts are no longer renewed one by one](../one-loop.md). Each builder vouches for all of its own, whatever the others do. It also gives a hint when a parcel that it lacked or refused enters its pool.
