# delivered-counts-unpublished-builders

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of delivery
- **Cases:** `delivered_counts_only_builders_that_publish_an_address`
- **Tests:** none

## Known issue

It comes with half of the builders that count.

## How it showed

- **Steps:** Two of three builders publish an address. Kill one of those two. Submit a package.
- **Expected:** No `delivered`.
- **Got:** `delivered`, with one of those two, and two of all three. It also came while the second was listed as refusing.

## Cause

The target is counted among builders with an address, and the receipts among all (`crates/delivery/src/sender/receipts.rs:110`). Lines are those of 5c6418f6.
