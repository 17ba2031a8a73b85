# unchecked-branch-empties-a-pruned-relay

- **State:** open
- **Rank:** 3
- **Kind:** crash or hang, security
- **Cases:** none
- **Tests:** `one_builders_branch_does_not_make_a_relay_without_a_courier_start_over`

## Known issue

A dishonest builder can make a pruning relay fetch the whole chain again, if the relay's courier is off or cold, or reaches only one other builder. The relay answers -28 and climbs no ladder meanwhile. Keep the courier on, or keep every block.

## Cause

The relay cannot validate a branch that forks below its blocks, and peers announce a block before they validate it. With one builder for the branch and one against, it cannot tell a lie from a partition.
