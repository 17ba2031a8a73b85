# trailing-leader-takes-the-state-after-a-public-one

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Found by:** an independent attempt to break [slots](../slots.md)
- **Cases:** `next_state_is_refused_by_a_leader_that_lacks_several_blocks`, `next_state_is_refused_by_a_leader_that_lacks_the_block_that_fired_the_old_one`
- **Tests:** `a_successor_that_lacks_any_blocks_refuses_the_state_after_a_public_one`, `a_leader_shows_no_state_until_its_release_is_committed`

## How it showed

The leader alone has the block that ends a state's lock. A majority confirms it, and it sends the close to the builder. It dies before the others have that block or the fired record. The next leader is one block behind, and the gateway acknowledges the next sequence.

With the block at the others, or with the leader's last packets delivered, the same call is refused.

## Cause

The majority confirms only that the leader still leads, and keeps nothing of the firing. Each leader judges whether the old state is due by its own tip.

## Fix

A leader commits a state's [release](../../crates/saved/src/watch/claims.rs) before it shows that state, and no later leader takes a higher sequence over a released one. The release and the next arming are entries of one log, so one of them comes first. No tip has a say, which covers locks by time too.

The first attempt refused one block early. That left two blocks, and locks by time, and is gone.
