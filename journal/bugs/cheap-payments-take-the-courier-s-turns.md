# cheap-payments-take-the-courier-s-turns

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `all_of_a_busy_node_s_payments_reach_a_builder_that_carriers_cannot`

## How it showed

In [the hostile benchmark](../runs/cost-of-the-fixes.md), well-paying `sendrawtransaction`s at the busiest relays took 14 to 16 s. In the test, a node gets 300 payments a second, and one builder of four shows none of them.
Of the 112 that paid ten times as much as the rest, 6 went by courier in time.

## Cause

Payments go by courier to a builder that gossip has a direct way to at four a second, after a burst of 256. That was spent on whichever came first, within a second. The others tried again every 6 s, with the same small chance.

## Fix

The last 224 of the burst are kept for the best. Once it is down to those, a payment goes only if what is left would also cover every better one that is decided in the next 6 s. And each second the oldest that was put off goes.
All 112 are in time, and the budget is the same. The second test guards the turn of the oldest.

## Cost

While the budget is short, a node looks at each of its payments once a second. A cheap payment can wait for better ones that gossip then delivers after all.
The budget still bounds the rate: if a builder lacks more dear payments than it covers, the rest depend on gossip.
