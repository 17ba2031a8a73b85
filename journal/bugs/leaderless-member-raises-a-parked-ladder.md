# leaderless-member-raises-a-parked-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** an independent reading of the line of calls
- **Cases:** `member_that_has_lost_its_leader_raises_no_parked_ladder`
- **Tests:** `a_rival_that_only_a_leaderless_member_pools_raises_no_parked_ladder`

## How it showed

A member that was cut off from the others parked a ladder, and paid 128,000 sat for a pin that only its own pool had. 2,000 sat would have done.

## Cause

A member without a leader may choose a ladder's first rung, so that [a rescue needs no leader](leaderless-firing-shows-a-refused-rung.md). It chose by its own pool.

## Fix

It starts no higher than the first rung that pays the going price. Until the builders have held a rung, their refusals raise that bound at once, unless the wallet has parked a bump since. A member that is a builder still goes by its own pool.

Dropping the opening altogether passed the case, and left a justice unsent while the cheater's sweep was pooled.

## Cost

Without a leader, a ladder that meets a real pin takes one more round trip to the builders.
