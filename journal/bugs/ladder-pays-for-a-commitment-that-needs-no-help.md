# ladder-pays-for-a-commitment-that-needs-no-help

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a situation from another program's public reports
- **Cases:** `anchor_ladder_stays_low_if_its_commitment_pays_enough`
- **Tests:** `random_ladders_show_just_the_rung_that_their_goal_calls_for`, `a_full_pool_raises_no_ladder_whose_commitment_pays_its_way`

## How it showed

A commitment pays 100 sat/vB, and blocks cost 50. Its anchor's ladder paid 10,000 sat, where the rung of 500 would do.

## Cause

A rung was priced by the worst chunk of its package, which here is the rung's own.

## Fix

It is priced by the chunk of [its goal](../one-rule-for-ladders.md). In a full pool the cheap rung is also under the floor, which would have raised the ladder as far. So a rung need not pass any floor while its goal makes the next block without it.

## Cost

Such a ladder is `waiting` in a full pool, although its commitment is pooled.
