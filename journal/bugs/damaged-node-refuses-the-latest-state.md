# damaged-node-refuses-the-latest-state

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on slots
- **Cases:** `latest_state_can_be_armed_again_after_damage`
- **Tests:** none

## Known issue

A damaged node can refuse a slot's latest state, and fire the older one at `markcomplete`. Abandon the older state first.

## How it showed

A lone node loses the 4 KiB page in which state 42 replaced 41, and starts `incomplete` with 41 armed and rightly held back. Its locktime has passed. The wallet arms 42 again, as both manuals ask. That gets -8, "it may be public: do not revoke that state", although 41 was never shown and is long revoked. The operator's `markcomplete` then gives 41 to the builder. Only a wallet that follows the error's last sentence, and abandons 41, escapes. It breaks the promises on incomplete stores, repeats and slots.

## Cause

saved/src/watch/claims.rs counts a row as due by the tip alone, although clearance holds it. While the store is incomplete, let a higher sequence end a lower state that no record offers. The cause is read.

## Left to try

The refusal stays if the old state may have been shown. Its advice must then be true, and `markcomplete` must not fire that state.
