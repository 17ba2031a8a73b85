# local-pin-stops-a-ladder

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of the fixes for ladders
- **Cases:** `a_ladder_climbs_although_only_its_own_node_has_a_rival_of_its_parent`
- **Tests:** `blocks_count_again_once_the_builders_hold_a_rung_whose_parent_is_pinned_here`, `blocks_raise_a_ladder_that_most_builders_hold_although_its_parent_is_pinned_here`

## How it showed

- **Steps:** Give the relay a rival of the parent that no rung outbids, and the builder a cheap one. Arm the ladder, which outbids the cheap one. Make three blocks without it.
- **Expected:** It climbs three rungs, as it does without the pin, and at 5c6418f6.
- **Got:** It stays, although every builder holds it. At a builder's own node, the pin alone does that.

## Cause

The fix of `locked-ladder-climbs-to-its-top` spares a ladder whose parent is replaced, unless `Climb::is_held` (`crates/saved/src/ladder/climb.rs`). Only a new refusal updates that, since `builders_answered` (`crates/saved/src/wakeups.rs`) returns early for other news.
So it stays false after the builders have taken the next rung. A builder's node takes it for false if no refusal ever came.

## Fix

The news of a delivery updates `is_held` too, and has the ladder reconciled if it was counting no blocks. A new rung forgets the refusals of the last.

That news came only once 95% of the builders held the rung. A ladder is now told whenever most of the answers may have changed.

## Cost

By reasoning, one more reconciliation when a spared ladder is delivered. No format changes.
