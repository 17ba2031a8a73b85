# deadline-falls-within-a-parents-delay

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of the fixes for ladders
- **Cases:** `an_armed_deadline_does_not_fall_within_the_delay_of_its_own_parent`
- **Tests:** `a_count_does_not_end_within_the_delay_of_the_ladder_s_own_parent`

## How it showed

- **Steps:** Arm a claim with a ladder that sweeps it after a delay of eight blocks, with `blocks` 6. Confirm the commitment, and make blocks.
- **Expected:** It pays 1,000 sat, as with `blocks` 100. The specification starts a count at the end of a lock if it would run out before that.
- **Got:** Its deadline is height 28, and no block before 31 can hold it. It pays 2,048,000 sat in an empty pool.

## Cause

The test of an armed record's locks dated a member's coin from genesis, so that the parent is sent early. The deadline used the same test, and so ignored that lock. That date also held the parent back while the whole chain was shorter than the delay.

## Fix

The deadline also looks at the delays between the first rung and the members that it descends from. If the count would end within one, it starts at the end of that. This is worked out from the record and the chain at each review, so it follows the member's confirmation. For the firing, a member's coin is older than any delay in blocks.

## Cost

Each review of a fired ladder that has parents decodes its first rung. This was not measured. A delay between members that is given in time is still not counted.
