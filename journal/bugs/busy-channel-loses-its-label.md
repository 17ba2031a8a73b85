# busy-channel-loses-its-label

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on records at the limits
- **Cases:** `bump_with_a_new_coin_keeps_the_label_of_a_busy_channel`
- **Tests:** `a_bump_keeps_what_the_latest_record_of_its_line_has_said`

## How it showed

A close with a label and a deadline is bumped 64 times, and then once with a second fee coin. The new record has neither, so it never misses a deadline in `listatrisk`, the events or `ferro status`. After 10 or 100 bumps it kept both. It breaks the promise on labels: bumps that keep a transaction keep them.

## Cause

A bump took the first 64 spenders of a coin before it left out the ended ones, and a busy channel keeps 64 of those. Another account's records counted too.

## Fix

It picks its owner's open records first, and reads the latest.

## Cost

A bump walks all the entries under its coins, as the search for what it ends already did.
