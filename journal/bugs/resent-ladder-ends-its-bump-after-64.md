# resent-ladder-ends-its-bump-after-64

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of d8508d99, on records at the limits
- **Cases:** `an_old_ladder_that_is_sent_again_ends_no_bump_however_many_there_were`
- **Tests:** `a_forgotten_ladder_that_is_sent_again_ends_no_bump`

## How it showed

A wallet bumps a ladder 70 times, and its first ladder is then sent again, as from an old queue. That succeeds, and the latest ladder, which reached 2,830,000 sat, is -5. A rival of 100,000 sat then confirms. After 10 bumps the same repeat does no harm. It breaks "submitting a package again does no harm", and the promise on repeats.

## Cause

The first ladder was forgotten after 64 successors, so its repeat was a first call, and its top was compared with the latest ladder's first rung. f7429a71 does it after 10 bumps too.

## Fix

A ladder that the cap would have forgotten, had it been sent before, [must be acceptable on its first rung](../wishes.md#what-a-cap-has-forgotten). Nor does it end anything while an open rival of its owner has a dearer top.

## Cost

After 64 bumps with nothing confirmed, a new ladder whose top is no higher than theirs must outbid the shown rung with its first, and after 256 any new ladder must. Lowering the top then takes an abandonment.
