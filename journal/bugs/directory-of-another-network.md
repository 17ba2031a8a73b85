# directory-of-another-network

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Cases:** `chain_of_another_network_is_not_served`, `emptied_node_catches_up_after_a_builder_was_replaced`
- **Tests:** none

## Known issue

A node answers from another network's chain, and calls a rescue confirmed.
