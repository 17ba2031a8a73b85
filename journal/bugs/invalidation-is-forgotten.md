# invalidation-is-forgotten

- **State:** fixed
- **Rank:** 2
- **Kind:** lost data
- **Found by:** the model review of 33d1d67
- **Cases:** `invalidation_acknowledged_on_a_full_disk_is_lost`, `invalidateblock_that_succeeded_outlasts_a_restart`, `invalidateblock_outlasts_damage_to_the_chain`
- **Tests:** `an_invalidation_is_refused_unless_it_is_on_the_disk`, `an_invalidation_outlasts_the_chain`, `a_ruling_outlasts_a_start_over`, `a_ruling_that_failed_is_not_found_by_the_next_start`

## How it showed

`invalidateblock` succeeded on a full disk, and after a restart the block was the tip again. A node that fetched its chain again also forgot every invalidation.

## Cause

The operator's word was only a flag in the chain's log, which is written in the background and is given up when it is damaged.

## Fix

It is written first, as the empty file `chain/HASH.invalid`, and takes effect once that is synced. Starting over leaves those files. A start applies each to the stored headers, or to the header when it comes again. If the sync fails the file is removed: at first it stayed, and a refused call took effect at the next start.

## Cost

Two syncs for each call. Invalidations by an older program have no such file.
