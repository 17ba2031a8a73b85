# abandonarmed-frees-a-slot-whose-state-is-public

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on slots
- **Cases:** `next_state_is_refused_once_the_old_one_is_public_even_after_abandonarmed`
- **Tests:** none

## Known issue

An `abandonarmed` just as a timed close comes due frees its slot, although the close has been sent. Do not disarm a close near its locktime.

## How it showed

A wallet calls `abandonarmed` on a channel just as a block ends its timed close's lock, and then arms the next `sequence`. Both succeed, and the old state's status is -5, so the wallet revokes it. But the group has sent that state to the builders. With 20 ms between members this hit 8 channels of 8, with 5 ms 16 of 16, and with no delay 4 of 16. A lone node does it too, in a narrower window: 12 of 110 channels. In a random history the revoked commitment confirmed. No fault is needed. It breaks the promise on slots: "A higher one is refused once any leader has found a lower one due".

## Cause

The leader logs the state's `Release`, and fires when that commits, although the disarming is already proposed: saved/src/watch/waking.rs holds back only for an arming under way. The disarming then ends the shown but unlogged firing (saved/src/record.rs) and removes the row. `fault_in_slot` looks for a `Release` only through rows that still exist (saved/src/watch/claims.rs). That is by reading, and consistent with the timings. One cure: keep the release under the slot's key, so that it outlasts the row and only `abandonpackage` lifts it. Also hold a firing while a removal is under way. Slots are new since f7429a71.

## Left to try

No cure has been built. The idea under Cause is untried.
