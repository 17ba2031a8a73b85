# never-turns-to-a-good-source

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang
- **Cases:** `stranger_keeps_an_emptied_node_from_the_builders`, `one_builders_damaged_block_strands_an_emptied_node`, `unannounced_pruning_strands_a_neighbour`, `relay_with_no_outbound_slots_does_not_dial_builders_in_vain`
- **Tests:** none

## Known issue

It waits for ever, with a builder in reach that has the blocks.
