# unanswered-withdrawal-leaves-a-pin-standing

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a run of the cases of full relays
- **Cases:** `a_pin_that_was_withdrawn_keeps_no_claim_out_of_a_full_relay`
- **Tests:** `an_unanswered_withdrawal_ends_a_pin_that_the_builders_have_held`

## How it showed

The case of [an earlier bug](replaced-waiting-record-still-pins.md) failed in 2 runs of 8 at f7429a71. A stranger replaced its own pin by way of another coin, and the builder held the replacement. A wallet's claim was then refused for the pin.

## Cause

The builder's receipt for the pin had come, and that for the replacement had not. [A full relay doubts](../full-relays.md) a stranger's unanswered record, so it left out the replacement and counted the pin.

## Fix

Only a record that is in the package's own way is doubted. Any other can only take obstacles away.

## Cost

If the builders refuse that replacement, a claim that comes within the round trip is acknowledged although the pin stands. It is saved, and its receipts have the quote.
