# late-follower-parks-a-dear-rung

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `follower_that_is_late_for_a_block_parks_no_dear_rung`, `follower_that_is_cut_off_below_the_shown_tip_parks_no_dear_rung`, `leader_below_the_shown_tip_picks_no_dear_rung`
- **Tests:** `a_followers_own_pool_raises_no_ladder_that_is_logged_or_parked`, `a_member_without_a_leader_outbids_a_rival_only_from_the_builders_tip`

## How it showed

A block ends a rival, and the gateway shows that block. A ladder's call is slow enough to be parked, and one member lacks the block. The ladder is acknowledged at 1,000 sat, and pays 128,000. A new leader that lacked the block picked that rung too.

## Cause

A parked call picked its rung by the member's own pool, and sent it at once. The gateway held back only the refusals of a late leader, and not its successes.

## Fix

A ladder is parked on its least rung. A member without a leader takes it to its pool's choice once a builder has named no higher tip, [by the same rule](../whose-word-raises-a-ladder.md) as a firing. The gateway sends no `submitladder` to a leader that may lack a block which has been shown.

## Cost

By reasoning, a parked ladder that must outbid a rival does so one round trip to the builders later. `submitladder` waits for a late leader, and gets -20 if that never catches up. It is parked and sent meanwhile.
