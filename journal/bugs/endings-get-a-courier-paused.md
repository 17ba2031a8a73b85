# endings-get-a-courier-paused

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_blocks_questions_do_not_get_a_courier_paused_in_a_flood`

## How it showed

A node with many ended ladders [told a builder of them](cut-off-node-hears-of-no-ending.md) while 15,000 strangers flooded that. With a round trip of 0.4 s the builder stopped reading its link, so its next rescue needed a new one.

## Cause

Endings went at 20 a second until the builder said to slow down, beside repeats that alone may use all that it tolerates. Strangers who watched the rung made each one dearer.

## Fix

A builder answers an ending like a check, and a sender counts it among its repeats. One that cannot go yet waits, where it used to be dropped.

## Cost

A short answer for each. At most two are on their way to one builder, and 16 wait. In a flood they can take two of the four places that a run of repeats starts with.
