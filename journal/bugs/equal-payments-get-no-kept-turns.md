# equal-payments-get-no-kept-turns

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the fixes for rush-under-attack-makes-payments-late
- **Cases:** none
- **Tests:** `all_of_a_busy_node_s_payments_reach_a_builder_that_carriers_cannot`, `one_silent_builder_of_forty_cannot_draw_a_payment_out_and_two_draw_it_only_to_themselves`

## How it showed

Of 800 payments at one feerate, a slow builder had 98 in time. Before [the fallback was changed](rush-under-attack-makes-payments-late.md) it had 257. And a payment that went to that builder took up to 34 s to return to others that lost it.

## Cause

That change turned away all that tied with the first payment that the budget did not reach. It also told the builders that had shown a payment nothing, so they reported no loss.

## Fix

The change to the budget was undone, so ties go in their order. The builders that have shown a payment are asked after it.

## Cost

One question to each of those builders, as before that change.
