# full-relay-shows-an-evicted-sibling

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the attempt to break the fixes of full relays
- **Cases:** `an_evicted_sibling_leaves_a_full_relays_histories`
- **Tests:** none

## Known issue

A full relay can go on showing a child of a version 3 transaction after its sibling has evicted it at the builders. Go by the receipts.

## How it showed

Histories and `getrawtransaction` had both children, and the builder one.

## Cause

Not confirmed: the view of waiting records seems to weigh only double-spends against each other. No cure has been tried.
