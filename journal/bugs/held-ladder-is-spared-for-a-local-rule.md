# held-ladder-is-spared-for-a-local-rule

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of the core
- **Cases:** `ladder_that_the_builder_holds_climbs_although_its_own_pool_bars_it`
- **Tests:** `a_rule_spares_a_ladder_unless_the_builders_have_held_it_since`

## How it showed

A reorganization undoes a version 3 close above a version 2 ladder, and the builder keeps them all. The wallet's node restarts. Four blocks then pass the rung over, and the ladder does not climb. 5c6418f6 did not have this.

## Cause

The restarted pool refuses that family by a rule of version 3. Since the fix of [locked ladders](locked-ladder-climbs-to-its-top.md), blocks cost such a ladder nothing, whatever the builders hold.

## Fix

Blocks count once builders say that they hold the rung, and none refuses it. A receipt from before the rule came into the way does not count, since a reorganization may have locked the ladder everywhere.

## Cost

None, by reasoning. While any builder refuses the rung too, only its deadline raises it.
