# displaced-ladder-misses-a-block

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the model of a watchtower
- **Cases:** none
- **Tests:** `a_block_counts_against_a_ladder_although_it_raises_another_into_its_place`

## How it showed

A block passes two ladders over. The first climbs, and its new rung displaces the second, which then never counts that block. The seeds are 5773 and 3082, and 819 and 3322 of the twins.

In the seeds 566 and 5663, a builder's floor rose past a waiting ladder, and only a status made that climb.

## Cause

A ladder that was found waiting was spared all new blocks, since it may have waited before them. A builder's alarms went by its next block, and not by its floor.

## Fix

One new block counts if the ladder had an acceptable rung on its parent. The alarms go by the floor too.

## Cost

A block's hash in memory for each ladder.
