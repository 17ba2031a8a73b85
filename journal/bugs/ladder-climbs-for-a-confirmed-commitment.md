# ladder-climbs-for-a-confirmed-commitment

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a situation from another program's public reports
- **Cases:** `anchor_ladder_stops_once_its_commitment_has_confirmed`, `ladders_goal_outlasts_a_group_a_backup_and_a_restart`
- **Tests:** `nothing_raises_a_ladder_while_its_commitment_is_confirmed`, `the_goal_outlasts_restarts_imports_and_repeats_until_the_wallet_asks_for_the_rung`, `an_armed_ladder_fires_with_the_goal_that_it_was_armed_with`

## How it showed

The partner's child confirms a commitment. The wallet's ladder spends only an anchor of 330 sat, and goes on climbing: from 500 sat to 40,000 when fees rose, and to the top for its deadline.

## Cause

A ladder asked only whether its rung had confirmed.

## Fix

A ladder has [a goal](../one-rule-for-ladders.md). If its rungs take only anchors from parents that came unconfirmed in its call, that is those parents. While they are confirmed, no price, rival, refusal, block, deadline or repeat raises it.

## Cost

A wallet whose anchor child must itself confirm has to say `rung_is_goal`. A ladder that an earlier release saved keeps the rung as its goal, and so keeps this bug until it ends.
