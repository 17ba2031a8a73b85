# bump-misses-a-groups-fresh-firing

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of armed records
- **Cases:** `bump_ends_a_ladder_that_has_just_fired`
- **Tests:** `a_bump_ends_a_record_that_has_just_fired`, `bump_ends_a_ladder_that_has_just_fired`

## How it showed

A wallet saw its armed ladder `pooled`, and at once replaced it by a bump of 3,000 sat without the fee coin. Of 12 in a row, 10 or 11 ladders stayed live, and paid 512,000 sat. 5c6418f6 ended them.

## Cause

It is the window of [abandonarmed-ends-a-groups-fired-justice](abandonarmed-ends-a-groups-fired-justice.md). A bump ends only records of the log. The parked one was then judged as still armed, and only a bump with all its coins ends such a record.

## Fix

The same rule holds. A leader first proposes what it has fired on a call's coins, and judges the call once that is applied.

## Cost

By reasoning, such a call takes one more commit and one more try by its gateway.
