# equal-payments-get-no-kept-turns

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the fixes for rush-under-attack-makes-payments-late
- **Cases:** none
- **Tests:** `payments_of_one_feerate_that_a_slow_builder_lacks_share_the_whole_burst`, `a_payment_goes_at_once_only_to_those_that_have_not_shown_it_and_the_rest_are_asked`

## How it showed

Of 800 payments at one feerate, a slow builder had 98 in time. Before [the fallback was changed](rush-under-attack-makes-payments-late.md) it had 257. And a payment that went to that builder took up to 34 s to return to others that lost it.

## Cause

That change turned away all that tied with the first payment that the budget did not reach. It also told the builders that had shown a payment nothing, so they reported no loss.

## Fix

The change to the budget was undone, so ties go in their order. The builders that have shown a payment are asked after it.

## Cost

One question to each of those builders, as before that change.
