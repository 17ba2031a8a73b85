# restore-leaves-a-resent-ladder-its-late-goal

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the [directed test of the ladders' new rules](../runs/ladder-rules.md)
- **Cases:** `a_restore_gives_a_resent_ladder_its_goal_back`
- **Tests:** `a_restore_gives_a_resent_ladder_its_goal_back`

## How it showed

If a wallet sends an anchor's ladder again to a node that has lost it, after the commitment has confirmed, the ladder climbed on even once the backup is restored.

## Cause

The emptied node sees a first call with a confirmed parent, so the goal is the rung. The backup's copy is older, and its goal was not read. With no loss, or with the restore first, the second call is a repeat and the goal stays the parents. In three blocks the ladder rose from 500 to 10,000 sat, at a lone node and in a group. f7429a71 has no goals, and climbs in either order.

## Fix

Where an older copy shows that the held call was a repeat, the goal too is that of a repeat: `Goal::repeated`, in the order of the two calls.

## Cost

None. What the ladder has climbed before the restore stays.
