# cheap-justice-is-not-at-risk

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on warnings and reports
- **Cases:** `justice_under_the_price_is_listed_although_its_cheat_paid_well`
- **Tests:** none

## Known issue

A cheap justice that fired beside a well-paying cheat is missing from `listatrisk` at a full relay.

## How it showed

A justice of 6 sat/vB fires while its cheat of 50 sat/vB is pooled. The cheat confirms, and the justice waits outside its relay's full pool at a going price of 20. `listatrisk` stays empty, at every member of a group too. If the cheat is first seen in a block, the same justice is listed as `under-price`. It breaks the promise on `listatrisk`.

## Cause

Outside the pool a record is judged by the priority that it was saved with (saved/src/risk/review.rs). A firing counts its unconfirmed ancestors into that, even one that pays more (saved/src/calls/firing.rs), and nothing lowers it when that confirms. Proven by the control. One cure: work the bid out from what is unconfirmed now, and take the lower of the child's own feerate and the sum.

## Left to try

No cure has been built. The idea under Cause is untried.
