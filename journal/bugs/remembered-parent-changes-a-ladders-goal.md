# remembered-parent-changes-a-ladders-goal

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `a_remembered_fee_coin_leaves_a_ladder_its_goal`
- **Tests:** `neither_a_remembered_parent_nor_one_that_a_repeat_leaves_out_changes_a_goal`

## How it showed

The payment that makes a ladder's fee coin was once refused for its fee, and got in later. Within ten minutes the wallet leaves a ladder whose rungs take only the anchor of its one parent. The goal is saved as `rung`. The commitment confirms at once, and the ladder still climbs to 256,000 sat, where the control stays at 1,000. By reading, another account can cause it with `rememberparent`. It breaks "if its rungs take only anchors from the call's parents … the goal is those parents".

## Cause

The goal was worked out after the remembered transactions had been put among the parents. f7429a71 has no goals.

## Fix

It is worked out from the call's own parents. [A repeat](../wishes.md) changes it only by `rung_is_goal`, whichever parents it lists.

## Cost

None.
