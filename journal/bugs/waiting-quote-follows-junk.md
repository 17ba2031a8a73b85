# waiting-quote-follows-junk

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `the_quote_of_a_waiting_package_goes_by_the_junk_in_the_relay`
- **Tests:** `a_package_that_beats_the_going_price_is_quoted_nothing_while_it_waits`

## How it showed

A package that paid 1,000 sat, and that the builder held, was quoted 219,001 sat more by its status at a relay full of junk.

## Cause

The status passed on the relay's own refusal with its quote, although the going price had let the package in.

## Fix

The status keeps the reason and leaves the quote out. If another part of the record is really refused, it gives that refusal instead.

## Cost

None.
