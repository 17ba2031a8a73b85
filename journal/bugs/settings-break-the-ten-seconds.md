# settings-break-the-ten-seconds

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `slowest_gossip_tick_keeps_the_ten_seconds`
- **Tests:** `a_gossip_tick_that_would_use_up_the_ten_seconds_is_refused`

## How it showed

With `gossip.tick_ms = 5000`, which was accepted without a word, a payment took 16 to 28 s over ten honest hops.

## Cause

The setting's bound had nothing to do with the promise.

## Fix

It is now 500 ms, so that ten hops take at most half of the ten seconds.

## Cost

A node with a longer tick in its file no longer starts, and says why.
