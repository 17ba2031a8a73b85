# batchs-earlier-ladder-outbids-its-bump

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of the fixes for groups
- **Cases:** `batchs_later_ladder_wins_with_a_slow_way_to_the_leader`
- **Tests:** `two_parked_ladders_of_one_batch_end_as_on_a_lone_node`

## How it showed

A batch has a ladder and another that double-spends it. The way to the leader is 150 ms slow, so the followers park both. The bump paid 8,000 sat in three runs of three, where a lone node's pays 4,000.

## Cause

Parked records are adopted newest first. Once the bump was logged it counted as a later call, which ended the first ladder. The bump then outbid that ladder's rung as a stranger's. The first call came again as a new one and outbid the bump, whose own call then outbid that.

## Fix

A record that no client has been told of makes no other call late, so both are adopted. The leader notes which was parked first, and that one's call no longer counts as a bump of the other.

## Cost

None, by reasoning. Only the leader that adopted them knows this, so one more election before the calls arrive can still cost a rung.
