# bump-drops-an-unlabelled-ladders-deadline

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on repeated calls
- **Cases:** `a_bump_keeps_the_deadline_of_a_ladder_without_a_label`
- **Tests:** none

## Known issue

A package that bumps a ladder without a label loses its deadline.

## How it showed

A package that bumps a ladder keeps its deadline only if the ladder had a label. Without one the bump has no deadline, and is never `missed`. It breaks "bumps keep those not given anew" (spec 5), as far as that covers a ladder's deadline.

## Cause

`saved/src/calls/bequest.rs` skips a record that has no memo, and a ladder's deadline is not in its memo. Proven by the control.

## Left to try

No cure has been built. The idea under Cause is untried.
