# unheard-builders-set-the-going-price

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the independent test of the core
- **Cases:** `reports_of_unheard_builders_set_no_price`
- **Tests:** `reports_of_unheard_builders_set_no_price`

## How it showed

- **Steps:** Three builders report 50 sat/vB. Kill two. Wait until `builders_heard` is 1, and 15 s more. Submit a package of 18 sat/vB.
- **Expected:** `goingprice` is `blockprice`, 1 sat/vB, and the package is saved.
- **Got:** `goingprice` is 50 and `pricereports` is 3. The package is refused with `mempool min fee not met`. After one empty block the price is 1, and such a package is saved.

## Cause

`follow_reports` runs only for a block, or for a heartbeat whose report or readiness has changed (`crates/node/src/node/heartbeats.rs:102`). Nothing runs it when a heartbeat expires. Lines are those of 5c6418f6.

## Fix

The prices note when their oldest report expires. The first input after that has them worked out again, before it is handled. Saving, ladders and estimates all go by those prices.

## Cost

One comparison for each input.
