# batchs-earlier-ladder-outbids-its-bump

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of the fixes for groups
- **Cases:** `batchs_later_ladder_wins_with_a_slow_way_to_the_leader`
- **Tests:** none

## Known issue

If a batch has a ladder and another that double-spends it, and the group's leader is slow to get them, they can outbid each other once.

## How it showed

The way to the leader is 150 ms slow, so the followers park both. The first ladder outbid its bump. Since the fix of [adopted-ladder-waits-behind-what-it-bumps](adopted-ladder-waits-behind-what-it-bumps.md) the bump wins, but in one run it paid 8,000 sat, where a lone node's pays 4,000.

## Cause

By reading, parked records are adopted newest first, and nothing tells the leader of their batch. The first call is then judged after the second has been pooled. No cure for that has been tried.
