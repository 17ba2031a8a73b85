# resent-ladder-ends-its-bump-after-64

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of d8508d99, on records at the limits
- **Cases:** `an_old_ladder_that_is_sent_again_ends_no_bump_however_many_there_were`
- **Tests:** none

## Known issue

After over 64 bumps, the first ladder ends the latest if it is sent again.

## How it showed

A wallet bumps a ladder 70 times, and its first ladder is then sent again, as from an old queue. That succeeds, and the latest ladder, which reached 2,830,000 sat, is -5. A rival of 100,000 sat then confirms. After 10 bumps the same repeat does no harm. It breaks "submitting a package again does no harm", and the promise on repeats.

## Cause

The first ladder is forgotten after 64 successors (saved/src/supersede.rs), so its repeat is a first call, and its top of 30,000 is compared with the latest's *first* rung. That is by reading. It is the form that repeat-of-a-ladder-ends-its-bump lists under Cost. Keep eight bytes of each forgotten record's id until its coins are spent, or let no ladder supersede one with a dearer top once its coins have had a record forgotten. f7429a71 does it after 10 bumps too.

## Left to try

No cure has been built. The idea under Cause is untried.
