# rearmed-ladder-names-the-wrong-rung

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent check of a record against the promises, in seeds 6501 and 6507
- **Cases:** `ladder_that_is_armed_again_after_its_block_names_the_rung_that_confirmed`
- **Tests:** `ladder_that_is_armed_again_after_its_block_names_the_rung_that_confirmed`

## How it showed

A ladder confirms on a higher rung, is abandoned, and is armed again. The events said that its first rung had confirmed, then `revived` with no reorganization, and only then the truth.

## Cause

It is another form of [confirmed-event-names-the-wrong-rung](confirmed-event-names-the-wrong-rung.md). The new record is settled from the start, so its saving tells at once what the chain has made of it. But its climb begins on the first rung, and only its next reconciliation put that right.

## Fix

That event too first settles the climb on the rung that the chain has.

## Cost

None.
