# full-relays-ladder-climbs-over-its-own-change

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of full relays
- **Cases:** `a_payment_from_a_waiting_rung_stays_in_view_while_the_builders_hold_it`
- **Tests:** `a_payment_from_a_waiting_rung_stays_in_view_while_the_builders_hold_it`

## How it showed

At a full relay, a wallet paid from the change of its ladder's first rung. The ladder then climbed to a rung that could not replace both. No builder took that rung, and the relay denied the payment that they held.

## Cause

A climb asked only the relay's own pool, which had neither transaction.

## Fix

If most builders hold a saved payment from a lower rung that the pool lacks, each higher rung is also judged by [a pool with room](../full-relays.md).

## Cost

Such a ladder makes one small pool for each rung that it tries. It was not measured.
