# builder-that-was-away-gives-no-quote

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the promise check, as S27 in `watching+gossip`
- **Cases:** `builder_that_was_away_gives_no_quote`
- **Tests:** `builder_that_was_away_gives_no_quote`

## How it showed

A node had no courier, and its carrier was a builder. A payment confirmed while another builder was away, and a reorganization revived it. That builder held a conflict, and its quote never came.

## Cause

A builder passed a parcel on only once. Afterwards it only asked the others whether they held it, which brings no quote.

## Fix

A builder also passes on a parcel that is sent again for the others alone. That comes out of the budget for what was outbid, so the bound on free relay is the same.

## Cost

By reasoning, a stranger's replays can now use up that budget, as its outbid parcels already could.
