# ladder-waits-for-one-that-no-builder-holds

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of the fixes for ladders
- **Cases:** `a_ladder_climbs_although_it_waits_behind_one_that_no_builder_holds`
- **Tests:** `blocks_raise_a_waiting_ladder_for_as_long_as_the_builders_hold_it`

## How it showed

- **Steps:** Submit a close with a ladder whose fee coin is pinned at the builder, beyond its top rung. Arm a cheaper ladder on the same anchor, with another coin. Make three blocks without it.
- **Expected:** The second climbs three rungs, as it does alone. The builder holds it, so each block could have had it.
- **Got:** It stays on its first rung. By the code it does so until the first ladder is on top, or its own deadline is near. At 5c6418f6 the two bid against each other at once.

## Cause

The fix of `justices-bid-against-each-other` spares a ladder that is `Behind` in the node's own pool, whatever the builders hold (`Climb::is_spared` in `crates/saved/src/ladder/climb.rs`).

## Fix

A waiting ladder is not spared while the builders' last news is that they hold it. That relies on the fix of [local-pin-stops-a-ladder](local-pin-stops-a-ladder.md).

## Cost

By reasoning, a ladder that has just been replaced can pay a rung for a block that comes before the builders' refusals.
