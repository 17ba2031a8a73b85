# refill-never-finishes

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `a_refill_of_large_records_finishes`, `a_refill_finishes_when_payments_fill_their_share_of_the_quota`
- **Tests:** `a_refill_of_large_records_finishes`

## How it showed

An emptied node got none of 441 records if many were large. With payments near their share of the quota, it never got the cheapest packages. Replacing the machines in turn then lost acknowledged packages.

## Cause

A full page made a request that was too large. An imported payment was held to three quarters of the quota, although dearer packages had come first. A repair gave up at its first error, and began there again.

## Fix

A refill uses the one way of moving records, so no record holds up another. An import may take open records a quarter over the quota, since bumps and reorganizations can do that to its source.
A settled one is not held to that quota. `/health` gives the error of a repair that fails.

## Cost

A refill lists all that is missing before it copies any, so the best packages come later by the time of that listing. A node that cannot take some record still does not count as refilled.
