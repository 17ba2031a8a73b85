# state-sent-before-its-arming-takes-no-slot

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on slots
- **Cases:** `a_slot_is_taken_by_a_state_that_was_sent_before_it_was_armed`
- **Tests:** none

## Known issue

A state that was broadcast before it was armed does not hold its slot. Never revoke a state that you have broadcast.

## How it showed

A commitment is broadcast at a gateway, and then armed in its slot. After `abandonarmed` the next state is acknowledged, while the node offers the old one and the builder holds it. It takes no race, bump or fault. It breaks the promise on slots.

## Cause

A record takes a claim only from a row that was armed before it (saved/src/calls/bequest.rs). That is by reading.

## Left to try

No cure has been built. The idea under Cause is untried.
