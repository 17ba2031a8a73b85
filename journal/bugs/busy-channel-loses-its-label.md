# busy-channel-loses-its-label

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on records at the limits
- **Cases:** `bump_with_a_new_coin_keeps_the_label_of_a_busy_channel`
- **Tests:** none

## Known issue

After exactly 64 bumps, one with a new fee coin can lose its label and deadline.

## How it showed

A close with a label and a deadline is bumped 64 times, and then once with a second fee coin. The new record has neither, so it never misses a deadline in `listatrisk`, the events or `ferro status`. After 10 or 100 bumps it kept both. It breaks the promise on labels: bumps that keep a transaction keep them.

## Cause

`rivals_of` takes the first 64 spenders of a coin before it leaves out the ended ones (saved/src/calls/bequest.rs), and a busy channel keeps 64 ended ones. So it depends on where the open one is filed. That is by reading. One cure: filter first.

## Left to try

No cure has been built. The idea under Cause is untried.
