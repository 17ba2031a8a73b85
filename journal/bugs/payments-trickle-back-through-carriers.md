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

## Its return

With [the new retries](../retries.md) the case failed now and then. On crowded cores, 5 of 18 runs took over 10 s, at 30 to 60 payments a second. A trace of each parcel showed three ways to lose the refund:

- A copy was tried again before its answer could come, by the timer of the question that had gone before. Builders sign such answers every 400 ms. An old parcel's copy now has its own time.
- Those tries handed the payment to the courier, whose answers overrule signed ones. An overruled receipt now earns its refund.
- Copies that the builder had since got stayed in the queue. They are now dropped.

Leaving the courier's parcels wholly to it was worse: its link took only 40 a second, after as many questions. That slowness was not traced, and 3 of 82 runs still took 10 to 13 s.
With the three cures above, none of 42 runs took over 5 s.
