# one-disk-counts-as-two

- **State:** open
- **Rank:** 1
- **Kind:** lost data, wrong answer
- **Cases:** `one_node_under_two_names_is_not_two_copies`, `a_node_of_another_network_is_not_read`
- **Tests:** none

## Known issue

Nodes are never identified, nor is their network.
