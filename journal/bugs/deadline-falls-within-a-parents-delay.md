# deadline-falls-within-a-parents-delay

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of the fixes for ladders
- **Cases:** `an_armed_deadline_does_not_fall_within_the_delay_of_its_own_parent`
- **Tests:** none

## Known issue

An armed ladder pays its top rung if it sweeps its own parent after a delay that is longer than its `blocks`.

## How it showed

- **Steps:** Arm a claim with a ladder that sweeps it after a delay of eight blocks, with `blocks` 6. Confirm the commitment, and make blocks.
- **Expected:** It pays 1,000 sat, as with `blocks` 100. The specification starts a count at the end of a lock if it would run out before that.
- **Got:** Its deadline is height 28, and no block before 31 can hold it. It pays 2,048,000 sat in an empty pool.

## Cause

`locked_height` (`crates/saved/src/watch/deadline.rs`) uses `Arming::lock_test`, which dates a member's coin from genesis so that the parent is sent early. So the deadline ignores that lock.
5c6418f6 has the same deadline: the fix of `ladder-armed-for-a-timelock-is-already-late` does not reach this.

That date also holds the parent back while the whole chain is shorter than the delay. At height 2, the claim stayed armed.

## Cure

Keep the member and its delay in `CountStart`, and take `locked_height` from that member's confirmation. For firing, leave such inputs out of the test.
