# ladder-with-an-added-coin-is-not-superseded

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of saved records
- **Cases:** `ladder_whose_high_rungs_add_a_coin_is_not_superseded`, `ladders_with_different_fee_coins_do_not_bid_against_each_other`
- **Tests:** `a_ladder_waits_behind_its_bump_even_if_it_is_submitted_again`, `a_pin_on_another_ladders_rung_is_outbid_and_so_is_a_plain_payment`

## How it showed

- **Steps:** Submit a ladder from 1,000 sat, whose upper six rungs add a second fee coin. Submit one with the same coins, rung for rung, from 1,500 sat.
- **Expected:** The first ends, and the second pays 1,500 sat. That happens if all rungs have both coins.
- **Got:** Both stay, and bid each other to 3,072,000 sat within 2 s, in an empty pool. A plain bump of 5,000 sat with both coins is likewise outbid by the old ladder (seen once).

## Cause

The dearest later rung's coins are compared with those of the earlier ladder's first rung only (`supersede.rs:76`, `108`, `110`). Lines are those of 5c6418f6.

## Fix

A ladder [waits behind another ladder of its node](../own-ladders.md) that pays for the next block, whether its own pool or a builder names that one. Both records stay. This fix leaves the rule of superseding alone.

## Cost

No format or protocol changes. Of two ladders that share a coin, the cheaper may now win. Each refused rung costs a lookup of its conflicts, which was not measured. Different ladders on separate nodes still outbid each other.
