# ladder-misses-a-climb

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `a_block_that_is_made_soon_after_a_copys_rung_passes_it_over`, `a_ladder_climbs_over_two_pins_together`

## How it showed

We knew of it from our own notes. For ten seconds after following a copy, or after climbing out of touch, a ladder paid nothing for a block that really passed it over. And without a courier it stayed under two pins that kept it out together.

## Cause

Any block of those ten seconds was taken for an old one. A node that refused a rung sent back only the first of its conflicts.

## Fix

A block's timestamp now [tells whether it is old](ladder-counts-old-blocks.md). All conflicts come back, and the ladder outbids them together. A pin that does not fit the answer is [a bug of its own](large-pin-does-not-come-back.md).

## Cost

A block of the two seconds after a copy's rung was still taken for the one that made the copy climb, until [blocks were dated more finely](ladder-skips-a-block-of-its-own-second.md).
