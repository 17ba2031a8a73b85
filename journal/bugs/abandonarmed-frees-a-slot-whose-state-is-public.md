# abandonarmed-frees-a-slot-whose-state-is-public

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on slots
- **Cases:** `next_state_is_refused_once_the_old_one_is_public_even_after_abandonarmed`
- **Tests:** `a_disarming_at_any_moment_of_a_firing_frees_no_slot_whose_state_is_shown`

## How it showed

A wallet calls `abandonarmed` on a channel just as a block ends its timed close's lock, and then arms the next `sequence`. Both succeed, and the old state's status is -5, so the wallet revokes it. But the group has sent that state to the builders. With 20 ms between members this hit 8 channels of 8, with 5 ms 16 of 16, and with no delay 4 of 16. A lone node does it too, in a narrower window: 12 of 110 channels. In a random history the revoked commitment confirmed. No fault is needed. It breaks the promise on slots: "A higher one is refused once any leader has found a lower one due".

## Cause

The leader fired once its release was committed, although the disarming was already proposed: only an arming under way held a firing back. The disarming then ended the unlogged firing and the row. The release was keyed by the armed record, so without the row nothing could find it.

## Fix

[The mark is kept under the slot's key](../slots.md#a-slot-that-has-shown-a-state-is-closed-for-good), and outlasts the row. No state fires while any change that ends its row is under way.

## Cost

A slot that has shown a state takes no later one, even after an abandonment. Each such slot keeps one more row, of a kind that was there.
