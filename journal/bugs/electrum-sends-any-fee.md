# electrum-sends-any-fee

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a check against other programs' public reports
- **Cases:** `electrum_refuses_a_payment_that_forgot_its_change`
- **Tests:** `electrum_refuses_a_payment_that_forgot_its_change`, `the_default_is_cores_or_a_hundred_times_the_going_price`, `a_child_that_pays_the_least_does_not_get_a_mistake_through`, `a_small_child_may_pay_for_a_large_parent_whether_or_not_that_comes_with_it`

## How it showed

A lone payment of 1,000,000 sat with a fee of 99,000,000 was sent and mined, while blocks cost 1 sat/vB. The node's own default refused it.

## Cause

The server lifted the cap for every broadcast, because [the old default stopped rescues](electrum-keeps-the-fee-cap.md).

## Fix

The node has [a default that stops none](../fee-cap.md), and the server leaves it on.

## Cost

An Electrum client cannot lift the cap.
