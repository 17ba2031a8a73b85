# ladder-armed-for-a-timelock-is-already-late

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of validity and policy
- **Cases:** `a_ladder_that_is_armed_for_its_timelock_does_not_start_on_top`
- **Tests:** none

## Known issue

Its deadline is in the past, so it fires on its top rung.

## How it showed

- **Steps:** A commitment is 51 blocks deep. Arm the ladder of an HTLC timeout whose lock time ends in two blocks, with `blocks` 30.
- **Expected:** It pays 1,000 sat, as it does under a commitment that is two deep. Or the call is refused.
- **Got:** `success`. Its deadline was 20 blocks in the past when it was armed. It fires on its top rung, and pays 128,000 sat in an empty block.

## Cause

With no awaited parent, `fired` counts from the latest of all parents, however old (`crates/saved/src/watch/waking.rs:200`). Lines are those of 5c6418f6.
