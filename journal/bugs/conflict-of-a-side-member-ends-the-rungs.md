# conflict-of-a-side-member-ends-the-rungs

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of f7429a71 against its promises
- **Cases:** `a_conflict_of_a_side_member_does_not_end_the_rungs`, `a_conflict_of_a_side_member_does_not_end_the_rungs_in_a_group`
- **Tests:** `a_ladder_climbs_on_when_a_block_takes_a_coin_of_a_side_member`, `a_remainder_that_has_lost_some_rungs_stands_on_the_same_one`

## How it showed

A ladder's call also has a sweep that no rung descends from, and a block spends another coin of that sweep. The commitment and every rung are still valid, but the ladder is `conflicted` and stops. At its deadline the builder has 1,000 sat, not 1,000,000, and after a restart it lacks even the commitment. 5c6418f6 does it too.

## Cause

A lost coin of any member closes every rung, and the remainder of a conflicted record never had rungs.

## Fix

The rungs that descend from nothing lost go on as a remainder, with the deadline and [the rung that they stood on](ladders-remainder-starts-again.md). A status by one of their txids describes that ladder, and one by the lost member's says `conflicted`. Abandoning any of the call's transactions still ends all of it.

A member is left out of a remainder if a later call has it. A rung never is: a later ladder that shared only the low rungs would leave the top as the first.

Splitting the call into two records at once was the other way. It would have changed what a status names for every such call, and done nothing for the records that are already stored.

## Cost

Clients are told `conflicted` for the call, and then `saved` for the ladder that goes on.
