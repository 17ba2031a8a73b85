# restore-leaves-a-resent-ladder-its-late-goal

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the [directed test of the ladders' new rules](../runs/ladder-rules.md)
- **Cases:** `a_restore_gives_a_resent_ladder_its_goal_back`
- **Tests:** none

## Known issue

If a wallet sends an anchor's ladder again to a node that has lost it, after the commitment has confirmed, the ladder climbs on even once the backup is restored. Restore first, or abandon such a ladder.

## Cause

The emptied node sees a first call with a confirmed parent, so the goal is the rung. The backup's copy is older, so the import is `Known` and its goal is not read. With no loss, or with the restore first, the second call is a repeat and the goal stays the parents. In three blocks the ladder rose from 500 to 10,000 sat, at a lone node and in a group. f7429a71 has no goals, and climbs in either order.

The cure is for an older copy to give its goal, by `Goal::repeated` in the order of the two calls, where it already gives its rung and its witnesses.
