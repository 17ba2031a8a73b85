# ldk-example-arms-nothing-in-a-spike

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of the LDK example against real nodes
- **Cases:** `ldk_example_arms_a_state_that_is_revoked_in_a_spike`
- **Tests:** none

## Known issue

`examples/ldk` arms no justice for a state that is revoked while the next block would cost more than the cheat's balance, and reports nothing.

## How it showed

The example "signs a ladder of justice transactions for each state that the peer revokes". A partner with 50,000 sat paid 38,000 while blocks cost 500 sat/vB. Every step succeeded, and nothing was armed for the old state.
When blocks cost 1 sat/vB again, the partner published that state while the victim was away, and was not punished. Without the spike, the justice was at the builder within two seconds.

## Cause

`Tower::sign` in `examples/ldk/src/tower.rs` makes its first rung at the present estimate, and only dearer ones after it. If that rung cannot be paid, the list is empty, and `update` forgets the state. By reading, a larger balance gets no rung under the spike's price either, and so overpays later.
