# unchecked-branch-empties-a-pruned-relay

- **State:** open
- **Rank:** 3
- **Kind:** crash or hang, security
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `an_invalid_branch_does_not_make_a_relay_that_hears_only_two_builders_start_over`, `one_builders_branch_does_not_make_a_relay_without_a_courier_start_over`

## Known issue

A dishonest builder can make a pruning relay without a courier fetch the whole chain again, during which it answers -28 and climbs no ladder. Keep the courier on, or keep every block.

## Conditions

A dishonest builder can make a pruning relay fetch the whole chain again for an invalid branch, if that relay has no courier or hears from no more than one other builder. The relay answers -28 and climbs no ladder meanwhile. Keep the courier on, or keep every block.

## Cause

The relay cannot validate a branch that forks below its blocks, so it goes by the word of others.

Without a courier it used to go by nobody's, and a stranger could bring the branch. That part is fixed: it now asks the same of the gossip peers that it named or chose, and
of builders that dial it. So a relay whose only such peers are on a shorter branch stays there, whatever strangers show.

## Why no fix is possible

Take a relay that hears two builders. One shows a longer branch that forks below the pruned blocks, and the other stays where it is. In one history the two are cut off from each other and the branch is valid,
so the relay must follow it (spec §2), and may be the only way for it to reach the other builder. In the other history the branch spends a coin that was already spent at the fork. The relay has deleted
the blocks that would tell it which, and can learn it only by fetching the chain again, which is the harm.

Without a courier, any two peers that the relay chose outweigh the builders that it gossips with, since that is also how a real branch reaches it.

Neither refusing nor validating the branch beside the old chain would stop the builder. Work costs nothing here, so it can sign a *valid* longer branch from any depth, and then every pruning relay must start over.
