# returning-builder-lists-every-pool-in-turn

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the run of 7,404 nodes
- **Cases:** none
- **Tests:** `a_builder_that_returns_from_a_cut_has_its_fellows_pools_in_time`, `a_node_that_is_behind_gives_more_time_to_catching_up_than_to_all_but_rescues`

## Conditions

A builder is cut off from thirty fellows for a minute at peak traffic. Payments that are still pooled on their side took up to 15 s to reach it after the healing.

## Cause

Each side holds what the other lacks at every feerate, so no sketch matches, and each fellow lists its whole pool. The thirty passes took turns, a page at each tick, so all of them listed one page before any went deeper.
Those pages had a twentieth of a full main loop, and the next block a tenth.

## Fix

While a builder finds much, its four deepest passes wait for no turn. The class of work by which a node catches up weighs more than any but rescues. [The journal](../returning-builders.md#payments) has the figures.
A longer partition [still passes any bound](slow-disk-or-stacked-faults-are-late.md).
