# followers-own-pool-raises-a-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `follower_that_is_late_for_gossip_raises_no_ladder`, `follower_with_a_larger_pool_raises_no_ladder`
- **Tests:** `a_followers_own_pool_raises_no_ladder_that_is_logged_or_parked`, `a_follower_passes_on_a_quote_that_its_leader_cannot_hear`

## How it showed

A rival has left the builder's pool and the leader's. A follower still has it, since its gossip is 100 ms later or its pool is larger. A ladder is acknowledged at 1,000 sat, and pays 128,000.

The property of ladders found another form. A builder refused a follower's rung for a ladder that the follower had yet to fire, and the follower took that for a rival.

## Cause

Every member asked for the rung that its own pool chose, and the leader logged it. So a group paid the highest bid of its pools.

## Fix

Only the builders' word, a builder's own pool or the leader's pool is [a reason to climb](../whose-word-raises-a-ladder.md). A follower heeds a builder's refusal after a second, if the log has not explained it by then.

## Cost

By reasoning, a quote that only a follower hears is paid a second later. A follower of 5c6418f6 still asks as before.
