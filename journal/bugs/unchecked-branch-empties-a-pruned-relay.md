# unchecked-branch-empties-a-pruned-relay

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang, security
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `an_invalid_branch_does_not_make_a_relay_that_hears_only_two_builders_start_over`, `one_builders_branch_does_not_make_a_relay_without_a_courier_start_over`

## How it showed

A dishonest builder can make a pruning relay fetch the whole chain again for an invalid branch, if that relay has no courier or hears from no more than one other builder. The relay answers -28 and climbs no ladder meanwhile. Keep the courier on, or keep every block.

## Cause

The relay cannot validate a branch that forks below its blocks, so it goes by the word of others.

Without a courier it used to go by nobody's, and a stranger could bring the branch. That part is fixed: it now asks the same of the gossip peers that it named or chose, and
of builders that dial it. So a relay whose only such peers are on a shorter branch stays there, whatever strangers show.

## Fix

We had argued that no fix was possible: the relay cannot tell a true branch from a false one without the blocks that it has deleted, and it may be the only way between two builders.
But it need not delete them. It now keeps the blocks above the last [snapshot](../snapshots.md) that most builders have signed, and so validates any branch that forks there.
A deeper branch is not fetched at all. The relay follows it only by a snapshot that most builders have signed on it, and saves and climbs on its old coins until the new ones are whole.

## Cost

Up to 256 MiB of blocks beyond its settings, while most builders sign nothing.
