# state-sent-before-its-arming-takes-no-slot

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on slots
- **Cases:** `a_slot_is_taken_by_a_state_that_was_sent_before_it_was_armed`
- **Tests:** `a_state_closes_its_slot_whether_it_is_sent_before_its_arming_or_after_its_disarming`, `a_state_that_only_passed_through_the_pool_closes_its_slot`

## How it showed

A commitment is broadcast at a gateway, and then armed in its slot. After `abandonarmed` the next state is acknowledged, while the node offers the old one and the builder holds it. It takes no race, bump or fault. It breaks the promise on slots.

## Cause

A record took a slot only from a row that was armed before it, and `abandonarmed` removed the row.

## Fix

[A slot is marked](../slots.md#a-slot-that-has-shown-a-state-is-closed-for-good) when a record, the pool or the chain is found to have its state, and at the latest by the entry that ends its row. The same fault had a third order, in which the state is sent after `abandonarmed`. A slot without a row now takes any other spend of the funding for its old state.

## Cost

A slot that has shown a state takes no later one, even after an abandonment. Each such slot keeps one more row, of a kind that was there.
