# replaced-waiting-record-still-pins

- **State:** fixed
- **Rank:** 1
- **Kind:** security, broken promise
- **Found by:** the independent test of full relays
- **Cases:** `a_pin_that_was_withdrawn_keeps_no_claim_out_of_a_full_relay`, `a_pin_that_every_builder_refuses_raises_no_ladder`
- **Tests:** `a_pin_that_the_builders_do_not_hold_keeps_no_claim_out`, `a_full_relay_answers_as_a_pool_with_room`

## How it showed

At a full relay, a stranger broadcast a large pin that the builders refused, or replaced it afterwards. No pool had it. A claim of the same coin was still refused as 197,192 sat short, and a ladder started on its top rung. 5c6418f6 has neither fault.

## Cause

[A replacement was judged](waiting-record-is-replaced-for-nothing.md) against every waiting record that the relay's pool would take at the going price. Nothing asked whether the builders held it.

## Fix

By [the rule for full relays](../full-relays.md), a record does not count if a later one has replaced it or most builders refuse it.

## Cost

A bump of a record that most builders refuse need not pay more than that record. They never held it.
