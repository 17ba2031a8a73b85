# ladder-waits-for-one-that-no-builder-holds

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of the fixes for ladders
- **Cases:** `a_ladder_climbs_although_it_waits_behind_one_that_no_builder_holds`
- **Tests:** none

## Known issue

Blocks do not raise a ladder that the builders hold while its own node pools another ladder that they refuse.

## How it showed

- **Steps:** Submit a close with a ladder whose fee coin is pinned at the builder, beyond its top rung. Arm a cheaper ladder on the same anchor, with another coin. Make three blocks without it.
- **Expected:** The second climbs three rungs, as it does alone. The builder holds it, so each block could have had it.
- **Got:** It stays on its first rung. By the code it does so until the first ladder is on top, or its own deadline is near. At 5c6418f6 the two bid against each other at once.

## Cause

The fix of `justices-bid-against-each-other` spares a ladder that is `Behind` in the node's own pool, whatever the builders hold (`Climb::is_spared` in `crates/saved/src/ladder/climb.rs`).

## Cure

Spare it only while most builders do not hold it. That needs the cure of [local-pin-stops-a-ladder](local-pin-stops-a-ladder.md).
