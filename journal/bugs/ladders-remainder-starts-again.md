# ladders-remainder-starts-again

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a reading of the open leads, which real processes then confirmed
- **Cases:** `remainder_of_a_ladder_keeps_its_rung`
- **Tests:** `what_a_bump_leaves_of_a_ladder_keeps_its_rung`, `a_remainder_that_has_lost_some_rungs_stands_on_the_same_one`

## How it showed

Three blocks have raised a ladder to 8,000 sat, and a bump beats its parent. That parent confirms after all, and the remainder pays 1,000.

## Cause

Every remainder was saved with an empty state.

## Fix

`RecordState::of_part` gives a remainder its record's progress, whether a bump, an import, a group's review or a block has left it. Rungs are matched by txid, since some may be missing. If the one that it stood on is, it takes the next.

## Cost

One more small value on disk for the remainder of a ladder.
