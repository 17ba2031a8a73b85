# gateway-refuses-by-a-lower-tip-than-it-shows

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the independent test of groups
- **Cases:** `gateway_refuses_nothing_by_a_lower_tip_than_it_shows`
- **Tests:** none

## Known issue

A valid rescue gets a final refusal.

## How it showed

- **Steps:** Cut both followers off from the leader and the builder. Make block 2, and read the height at the gateway. Wait for the new leader. Spend an output of that block. Submit a transaction that is locked until it.
- **Expected:** Success, or -28. `testmempoolaccept` gives -28.
- **Got:** `bad-txns-inputs-missingorspent` and `non-final`, while the same gateway shows height 2 and that coin with one confirmation. A double spend of that block's payment gets `success`. The refusals lasted 11 s, until the new leader called itself stale.

## Cause

Only reads are compared with the work that has been shown (`crates/gateway/src/reads.rs`, `ask`). Any refusal of the leader is a verdict (`changes.rs:302`). Lines are those of 5c6418f6.
