# resting-ladder-shows-a-dead-rung

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** [the random histories](../runs/histories.md), seeds 920005 and 920006
- **Cases:** `ladder_with_an_open_side_member_shows_the_rung_that_has_confirmed`
- **Tests:** `a_ladder_whose_goal_has_confirmed_rests_on_a_rung_that_the_chain_allows`

## How it showed

A block has a ladder's parent and another rung than the one that it shows, but not its side member. The status went on naming the rung that could no longer confirm, as `waiting` with no confirmations. A member that had been cut off said so for minutes, while the others named the right rung. No release had this.

## Cause

Once its [goal](../one-rule-for-ladders.md) is confirmed, a ladder keeps its rung, and nothing asked whether the chain still allows that rung. Without a side member the record is settled, so it did not show.

## Fix

Such a ladder rests on the rung that has confirmed, or else on the highest that is still valid and no higher than its own.

## Cost

None is known. [A member's form](member-shows-a-dead-rung.md) was fixed later.
