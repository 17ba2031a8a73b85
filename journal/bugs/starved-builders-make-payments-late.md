# starved-builders-make-payments-late

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `payments_reach_starved_builders_in_time_from_relays_that_are_not_starved`

## Conditions

If the builders have CPU for only half of the traffic while a wallet's node has plenty, a `sendrawtransaction` can take over ten seconds to reach them: 19 s was simulated. Nothing is lost. Use `submitpackage` for anything with a deadline, and give builders cores of their own.

## Cause

Such a builder [sheds gossip](starved-relay-makes-payments-late.md), so the payment must go by courier. Its node shortens the 8 s that gossip gets only for its own lateness, and a starved builder can take more than the two seconds that are left.
In 56 simulated runs, 25 of some 61,000 timed packages were late.

## Tried

A node went by how long its courier's answers took. Each route remembered its slowest answer for 20 s. If more than half of the builders took over 0.5 s, gossip got twice the excess less, and at least 3 s.

| The test's run, seeds 9 to 32 | Late, of about 26,700 | Seeds with any | The slowest of a run: median, worst, s |
|---|--:|--:|---|
| As it is | 12 | 6 | 9.7, 12.5 |
| With less patience | 2 | 2 | 7.2, 11.2 |

That is better, but no cure, and it was not kept. It sends more payments by courier just when builders are short of CPU, and shows their source sooner. Under attack, such payments
[already share the rescues' links](../runs/cost-of-the-fixes.md#the-reorganization-traced) by the thousand.

## Fix

A payment now goes [through a carrier](../carriers.md) at once, and does not wait for gossip to fail.
