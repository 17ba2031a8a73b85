# ladder-shows-no-rung

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `a_rung_that_the_floor_refuses_is_shown_when_only_a_held_price_falls_to_it`, `seeds_that_once_failed_pass`

## How it showed

In seed 11566 of the model, a ladder showed no rung although one was acceptable. The usual run never got that far.

## Cause

After a reorganization a relay saves at a held price, which can fall while the going price stays. The ladder's alarm for a falling price was compared with the going price.

## Fix

It is compared with the price at which the relay saves. The tests now replay every seed on record that ever failed.

A seed's history changes with the node, and 11566 no longer shows this fault [when it is put back](../runs/ladders.md#the-old-faults-put-back). So it has a test of its own.

## Cost

Those seeds add about two seconds to the tests.
