# payments-trickle-back-through-carriers

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the promise check, as B3 and B4 in `scarce` and `gossip+floors`
- **Cases:** `waiting_payments_trickle_back_to_a_restarted_builder`
- **Tests:** `waiting_payments_trickle_back_to_a_restarted_builder`

## Conditions

A node has over a thousand open payments that a builder lacks and would take, and gossip does not bring them. Of 3,000, more than half were still missing after 10 s.

## Cause

They go out of the budget for retries, which is 16 KiB a second.

## Fix

A resend that the builder signs for in time gets most of its bytes back, so answers set the pace.
