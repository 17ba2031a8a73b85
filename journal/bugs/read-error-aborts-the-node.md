# read-error-aborts-the-node

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang
- **Cases:** `bad_sector_in_the_chain_costs_only_time`, `one_failed_read_of_the_chain_does_not_kill_the_node`, `one_failed_open_during_a_reorganization_does_not_kill_the_node`, `block_file_that_goes_missing_does_not_freeze_the_tip`
- **Tests:** none

## Known issue

A bad sector does so at every start. A missing block file freezes the tip.
