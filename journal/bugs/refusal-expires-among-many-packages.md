# refusal-expires-among-many-packages

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a check of clients' records against the promises
- **Cases:** none
- **Tests:** `a_refusal_stays_shown_among_thousands_of_better_parcels`

## How it showed

A package was pinned at both builders, and its node took 300 better ones a second. After about 21 s its status left builders out of `refusing`, so the wallet saw no quote.

## Cause

A refusal expires after 12 s. Only the walk of 1,024 parcels a round renewed it, which takes longer than that once there are some 6,000. A builder vouches for its receipts, but not for its refusals.

## Fix

Each round also has the best 128 parcels whose refusals are over 4 s old, unless the builder's floor bears them out.

## Cost

Up to 128 more offers to each builder in a round, within the same budget for waste. That keeps about 250 refusals of each builder fresh, if the packages are small. Any more still wait for the walk.
The budget covers about 1 MB of packages, so [the refusals of large ones still expire](refusals-of-large-packages-expire.md).
