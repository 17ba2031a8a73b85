# cheap-ladder-makes-ladders-fight

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a second reading of the model of ladders
- **Cases:** none
- **Tests:** `a_ladder_that_is_too_cheap_for_a_block_starts_no_fight_in_a_full_cluster`

## How it showed

The steps of [bystander-makes-ladders-fight](bystander-makes-ladders-fight.md), where the small payment is a ladder whose top rung is under the going price. The other ladders bid each other to their tops.

## Cause

A ladder waited only if every other ladder among its conflicts paid for the next block. The model let the cheap one pass as a bystander, and the model was right.

## Fix

A ladder that does not pay for the next block counts as any other transaction: a rival, a pin or a bystander.

The property of ladders then found ladders that were taken for too cheap by mistake. One that is not pooled was judged by its saved priority, which is zero if it was armed while confirmed. It is now judged by what it pays at the present tip.

## Cost

By reasoning, a few look-ups of coins for each conflict that is not pooled.
