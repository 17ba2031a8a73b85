# repeat-takes-a-record-out-of-its-channel

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `arming_again_keeps_the_records_channel`, `an_arming_that_is_repeated_stays_with_its_channel`
- **Tests:** none

## Known issue

Arming again without `funding` takes a record out of its channel, so `abandonarmed` misses it. Always pass `funding`.

## How it showed

A close is armed with `funding`, and armed again with a slot but without it. `listarmed` for the channel is now empty, `abandonarmed` succeeds, and the close still goes to the builder. A repeat keeps its label, deadline, fee and slot if they are left out, and no page says that it drops the channel. It breaks the promise on repeats, and "Ends a channel's records that are still armed".

## Cause

`Armed::follow` (saved/src/watch/armed.rs) keeps all but `funding`. Keep that too, or say that a repeat drops it. The cause is read.

## Left to try

No cure has been built. The idea under Cause is untried.
