# full-relay-makes-each-ladder-outbid-the-last

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a second reading of the model of ladders
- **Cases:** none
- **Tests:** `calls_at_a_full_relay_raise_no_ladder_over_another`

## How it showed

A relay's pool is too full for four justices of one version 3 cheat. They are submitted in turn, and start on their first, second, third and fourth rungs. With room, all start on their first.

## Cause

The fix of [waiting-record-is-replaced-for-nothing](waiting-record-is-replaced-for-nothing.md) made a ladder pay for any saved conflict that only the builders hold. It did not ask whether that was another ladder. The model had been given the same excuse.

## Fix

The refusal for those records gets the same question as the pool's own. The model now excuses only a refusal for fee, and for another ladder only in a first call that double-spends it.

## Cost

By reasoning, one more dry run each time that such a call's rung is picked.
