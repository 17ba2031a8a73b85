# damaged-node-refuses-the-latest-state

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on slots
- **Cases:** `latest_state_can_be_armed_again_after_damage`
- **Tests:** `a_held_state_that_is_due_refuses_the_next_until_it_is_abandoned`, `a_doubted_close_is_held_and_listed_until_the_operator_releases_it`

## How it showed

A lone node loses the 4 KiB page in which state 42 replaced 41, and starts `incomplete` with 41 armed and rightly held back. Its locktime has passed. The wallet arms 42 again, as both manuals ask. That gets -8, "it may be public: do not revoke that state", although 41 was never shown and is long revoked. The operator's `markcomplete` then gives 41 to the builder. Only a wallet that follows the error's last sentence, and abandons 41, escapes. It breaks the promises on incomplete stores, repeats and slots.

## Cause

The refusal went by the tip alone, and its advice was for a state that is public. `markcomplete` cleared the only thing that held the old state back.

## Fix

`markcomplete` no longer releases [a held close](../held-closes.md). The refusal stays, because the old state may have fired where its mark was lost. It now says that the state is held, and to abandon it only if it is already revoked. That frees the slot.

## Cost

One more call for that wallet.
