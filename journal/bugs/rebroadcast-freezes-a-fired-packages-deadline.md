# rebroadcast-freezes-a-fired-packages-deadline

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `a_fired_package_that_is_sent_again_still_counts_from_its_parent`
- **Tests:** none

## Known issue

Broadcasting a fired justice fixes its deadline, although its parent is still unconfirmed.

## How it showed

A justice is armed with `blocks` of 3, and fires while its cheat is only pooled. Its wallet broadcasts it too. Five blocks later the cheat is still unconfirmed, but the justice has `missed` a deadline of 5, which by the manual fails `ferro status`. Without the broadcast the deadline moves with the tip. It breaks "counted from the block that has the missing parent" and "repeats keep those not given anew".

## Cause

`saved/src/calls/draft.rs` turns the count into the height that it would have now, as `saved/src/calls/bequest.rs` does for a bump. That is by reading. Keep the count and its parents. f7429a71 has no such deadlines.

## Left to try

No cure has been built. The idea under Cause is untried.
