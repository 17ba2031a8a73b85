# pruned-relay-is-made-to-start-over

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang, security
- **Found by:** the model review of 33d1d67
- **Cases:** `stranger_makes_a_pruned_relay_start_over_again_and_again`
- **Tests:** `a_lost_branch_does_not_make_a_pruned_relay_start_over_again`, `one_builders_branch_does_not_make_a_pruned_relay_start_over`

## How it showed

A stranger who had kept a lost branch of five blocks made a relay empty its chain 35 times in 40 s. One builder could do that to every pruning relay, with a branch that need not be valid.

## Cause

A starting relay pruned the lost branch although it knew of a higher one. And a branch that forks below the pruned blocks can be validated only by starting over.

## Fix

A starting node prunes nothing on a branch that does not lead to its best header. Headers outlast a start-over, so a lost branch costs one at most.
A branch that forks below the pruned blocks is fetched only if two builders name it as their validated tip on the courier's links, or half of those that name any.

## Cost

Such a reorganization begins only when the builders have made it. What remains is [unchecked-branch-empties-a-pruned-relay](unchecked-branch-empties-a-pruned-relay.md).
