# delivered-counts-unpublished-builders

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent test of delivery
- **Cases:** `delivered_counts_only_builders_that_publish_an_address`
- **Tests:** `delivered_counts_only_builders_that_publish_an_address`

## How it showed

Two builders of three published an address, and one of those was down. A package still got the event `delivered`.

## Cause

The target was counted among the builders with an address, and the receipts among all.

## Fix

Both are counted over the same builders. So are the packages that count as poorly held, which had the same mistake.

## Cost

None.
