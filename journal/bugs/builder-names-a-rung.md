# builder-names-a-rung

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** the model review of 33d1d67
- **Cases:** `one_builder_of_21_names_a_rung_that_it_has_guessed`
- **Tests:** `a_rung_that_a_builder_names_is_only_a_request`

## How it showed

One builder of 21 saw a ladder's first rung, worked out the txids of dearer children, and named them as conflicts. With no block and no rival, the fee went from 1,000 to 128,000 sat.

## Cause

We believed one builder about a named rung, thinking that only a broadcast rung could be named. But a txid covers no signature, and fees that double are easy to guess.

## Fix

A named rung is that builder's request for that rung, and is counted with the quotes: over 5% must ask, and one of a few gets only halfway. We considered asking for the wtxid as proof. It needs a new message, and a rung that few builders hold need not be followed anyway.

## Cost

A copy no longer follows a rung that under 5% of the builders hold, until gossip brings it.
