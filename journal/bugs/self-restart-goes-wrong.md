# self-restart-goes-wrong

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang
- **Cases:** `a_pruned_relay_starts_over_after_its_program_was_replaced`, `sigterm_stops_a_node_that_is_starting_over`
- **Tests:** none

## Known issue

It exits if its program was replaced, and it loses a SIGTERM.
