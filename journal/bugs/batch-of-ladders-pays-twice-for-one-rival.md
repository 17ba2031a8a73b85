# batch-of-ladders-pays-twice-for-one-rival

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the [directed test of the ladders' new rules](../runs/ladder-rules.md)
- **Cases:** `a_batch_of_ladders_pays_once_for_one_rival`
- **Tests:** `no_ladder_pays_again_for_a_rival_that_another_has_replaced_in_its_call`

## How it showed

One pin of 70,000 sat has the coins of eight claims, and a wallet submits their ladders in one batch. The replies are right: the first starts on 80,000 sat, and the others on 8,000. A moment later the second pays 80,000 too. That happened in 2 of 6 batches at a lone node, in 6 of 6 in a group, and in none of 12 trials with single calls. In f7429a71 up to all eight pay.

## Cause

A builder judged the second ladder before the first, and quoted it the pin. [A rival is noted as paid](every-ladder-pays-for-one-rival.md) when a review or a refusal calls for a rung that replaces it. But a call puts its first rung into the pool itself, so its first review found nothing left to replace.

## Fix

A call notes what its rung has replaced, in the same table. A payer is now named by its record's id, since it has no slot yet.

## Cost

As for any noted rival: if the builders do not take the first ladder, the second is up to 3 s late.
