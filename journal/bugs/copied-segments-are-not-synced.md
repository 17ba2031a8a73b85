# copied-segments-are-not-synced

- **State:** fixed
- **Rank:** 3
- **Kind:** lost data
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `a_store_that_was_just_copied_into_place_outlasts_a_power_cut_once_it_is_open`, `power_cuts_at_any_point_lose_nothing`

## How it showed

It was found by reading, and then shown on the simulated disk. After `saved` was copied into place and the node started, a power cut could take the older files, and the store was then refused with all that had been acknowledged since.

## Cause

A start synced only the newest segment, the only one that a killed node can have left unsynced.

## Fix

It syncs them all.

## Cost

A few dozen syncs at a start, which have nothing to write as a rule.

CI also runs 200 simulated power cuts of a real node. On the present formats, 5,500 more from twelve new seeds lost nothing.
