# deadline-ignores-the-builders-height

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent review of the design
- **Cases:** `deadline_goes_by_the_height_that_the_builders_have_signed`
- **Tests:** `a_deadline_goes_by_the_builders_heartbeats_while_no_block_arrives`

## How it showed

A node that lacks blocks, and hears the builders, misses a deadline.

## Fix

A deadline goes by the greatest height that more than half of the builders have signed, or by the tip if that is higher. Each heartbeat with a new tip checks it.

## Cost

A node that lacks blocks cannot see that a rung has confirmed, so it may show a top rung that the builders refuse. A node that is not ready, as after a restart with no peer, still climbs no ladder.
