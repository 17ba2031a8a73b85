# batchs-bump-misses-its-own-arming

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** an independent reading of the line of calls
- **Cases:** `ladder_that_was_just_armed_does_not_outbid_its_bump`
- **Tests:** `ladder_that_was_just_armed_does_not_outbid_its_bump`

## How it showed

A batch at a gateway armed a ladder and bumped it for 3,000 sat. The ladder later paid 1,024,000.

## Cause

The gateway sent both calls in one request, with one `after` from before the arming. So the bump counted as a call that had been held up on its way, which ends no later arming.

## Fix

A gateway sends armings apart from other changes, so the next call's `after` covers their entry.

Dropping the test for lateness passed the case, but late calls need it. Raising `after` at the leader within a request would let a request that was held up end what its client has saved since.

## Cost

One more round trip to the leader wherever a batch changes between armings and other calls. A node did not share a sync between those before either. Without a leader, a rescue behind an arming in its batch is parked only once that arming has failed, as it would be if it were sent singly.
