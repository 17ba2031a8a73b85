# repeat-takes-a-record-out-of-its-channel

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `arming_again_keeps_the_records_channel`, `an_arming_that_is_repeated_stays_with_its_channel`
- **Tests:** `arming_again_keeps_the_records_channel`

## How it showed

A close is armed with `funding`, and armed again with a slot but without it. `listarmed` for the channel is now empty, `abandonarmed` succeeds, and the close still goes to the builder. A repeat keeps its label, deadline, fee and slot if they are left out, and no page says that it drops the channel. It breaks the promise on repeats, and "Ends a channel's records that are still armed".

## Cause

An arming had its own list of what a repeat keeps, and `funding` was not on it.

## Fix

Armings and records [keep the same particulars](../wishes.md), by one function.

## Cost

A repeat cannot take a record out of its channel. That takes an abandonment.
