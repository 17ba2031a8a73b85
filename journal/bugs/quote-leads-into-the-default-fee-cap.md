# quote-leads-into-the-default-fee-cap

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a check against other programs' public reports
- **Cases:** `quote_holds_under_the_default_fee_cap`
- **Tests:** `quote_holds_under_the_default_fee_cap`, `a_quote_passes_the_default_and_a_mistake_beside_a_conflict_does_not`, `a_callers_own_cap_is_on_each_transaction_and_a_quote_says_if_it_is_in_the_way`

## How it showed

A pin's quote was 1,895,776 sat. Paying it with the same arguments got `max-fee-exceeded`. Neither refusal named `maxfeerate`.

## Cause

The default cap was on each transaction alone, and knew nothing of conflicts.

## Fix

[The default cap](../fee-cap.md) lets a quote through. If a caller's own cap is in the way of a quote, the refusal says so.

## Cost

A package that is over the default cap is judged twice.
