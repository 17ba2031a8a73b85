# never-turns-to-a-good-source

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** the model review of 33d1d67
- **Cases:** `stranger_keeps_an_emptied_node_from_the_builders`, `one_builders_damaged_block_strands_an_emptied_node`, `unannounced_pruning_strands_a_neighbour`, `relay_with_no_outbound_slots_does_not_dial_builders_in_vain`
- **Tests:** `a_stranger_that_claims_every_block_keeps_no_node_from_the_builders`, `a_neighbour_that_prunes_what_it_announced_strands_nobody`, `a_relay_with_no_outbound_slots_dials_no_builder`

## How it showed

A node stayed behind for good, with a builder in reach that had its blocks. It took a stranger that claimed them, a linked builder with a damaged block, or a neighbour that had pruned since its announcement.

## Cause

A builder was dialled only if no peer claimed the next block, and only if none was linked.

## Fix

It goes by progress. When nothing has come for 2 s, a builder or a bootstrap node gets an outbound slot, and then another, with a pause that doubles up to a minute.
A node announces its tip again when pruning takes what a peer lacks. With `outbound = 0` it dials nobody, as documented.

## Cost

Builders get more dials while many nodes are behind. A relay with `outbound = 0` whose peers have pruned what it lacks stays at -28 until it is given another.
