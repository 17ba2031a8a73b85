# starved-builders-make-payments-late

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `payments_reach_starved_builders_in_time_from_relays_that_are_not_starved`

## Known issue

If the builders have CPU for only half of the traffic while a wallet's node has plenty, a `sendrawtransaction` can take over ten seconds to reach them: 19 s was simulated. Nothing is lost. Use `submitpackage` for anything with a deadline, and give builders cores of their own.

## Cause

Such a builder [sheds gossip](starved-relay-makes-payments-late.md), so the payment must go by courier. Its node shortens the 8 s that gossip gets only for its own lateness, and a starved builder can take more than the two seconds that are left.
In 56 simulated runs, 25 of some 61,000 timed packages were late.

## Left to try

Nothing has been built. A builder's summaries could say how late it runs, or a node could go by how long its courier's answers take. Either lets a slow or lying builder have payments show their source sooner, so it should take several builders.
