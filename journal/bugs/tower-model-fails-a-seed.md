# tower-model-fails-a-seed

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a long run of the tower's model
- **Tests:** `seeds_that_once_failed_pass`

## How it showed

Seed 22854 of `a_tower_keeps_its_promises` failed with "no bump or conflict has left a remainder".

## Cause

The model was wrong, and the node right. An armed package fires, is conflicted, and loses one member to a bump. Blocks bury it and its remainder. An old backup then brings its row back. It fires again, meets the bump that the node still has, and leaves the same remainder. The model had forgotten what that bump left, as it does for every record that has gone.

## Fix

When a row that may have been forgotten is restored, the model notes again what the bumps that it still has leave of it. Any other remainder is still a violation. The seed is among those that always run.

## Cost

None.
