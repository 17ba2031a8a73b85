# ladder-with-an-added-coin-is-not-superseded

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of saved records
- **Cases:** `ladder_whose_high_rungs_add_a_coin_is_not_superseded`, `ladders_with_different_fee_coins_do_not_bid_against_each_other`
- **Tests:** none

## Known issue

So does a bump with another fee coin.

## How it showed

- **Steps:** Submit a ladder from 1,000 sat, whose upper six rungs add a second fee coin. Submit one with the same coins, rung for rung, from 1,500 sat.
- **Expected:** The first ends, and the second pays 1,500 sat. That happens if all rungs have both coins.
- **Got:** Both stay, and bid each other to 3,072,000 sat within 2 s, in an empty pool. A plain bump of 5,000 sat with both coins is likewise outbid by the old ladder (seen once).

## Cause

The dearest later rung's coins are compared with those of the earlier ladder's first rung only (`supersede.rs:76`, `108`, `110`). Lines are those of 5c6418f6.
