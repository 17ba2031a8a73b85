# trailing-leader-takes-the-state-after-a-public-one

- **State:** open
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Found by:** an independent attempt to break [slots](../slots.md)
- **Cases:** `next_state_is_refused_by_a_leader_that_lacks_several_blocks`
- **Tests:** none

## Known issue

If a leader fails just as it fires a close from a slot, a successor that lacks two blocks, or one if the lock is by time, acknowledges a higher `sequence`, although the old state is public. Revoke no state within a few blocks of its locktime.

## How it showed

The leader alone has the block that ends a state's lock. A majority confirms it, and it sends the close to the builder. It dies before the others have that block or the fired record. The next leader is one block behind, and the gateway acknowledges the next sequence.

With the block at the others, or with the leader's last packets delivered, the same call is refused.

## Cause

The majority confirms only that the leader still leads, and keeps nothing of the firing. Each leader judges whether the old state is due by its own tip.

## So far

A leader now also refuses one block before the old state's lock by height ends, so the case above is refused. The cure is to log a firing before it is shown.
