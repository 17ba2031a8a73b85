# disk-forecast-misses-a-filling-chain

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** an independent test of monitoring
- **Cases:** `forecast_goes_by_the_disk_of_the_chain`, `forecast_counts_the_blocks_that_pruning_will_keep`
- **Tests:** `bodies_count_toward_the_forecast_until_pruning_holds_them_level`

## How it showed

Blocks would fill a disk within an hour, and the forecast was over a month. In one case `chain/` was a mount of its own. In the other the disk was too small for `chain.keep_blocks`.

## Cause

The node asked for the free space of its data directory. At a pruning node it counted no block's body, even before pruning had begun.

## Fix

It asks for the disk of `chain/`. Bodies count until they reach what the settings keep, and after that only the coins do. The growth that it shows is the mean until the disk is full.

## Cost

The free space that is shown is that of the chain's disk. A separate disk for `saved/` has no figure of its own.
