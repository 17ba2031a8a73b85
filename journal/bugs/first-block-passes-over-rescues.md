# first-block-passes-over-rescues

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** `restarted_builder_passes_over_a_cheap_rescue`, `restarted_builder_passes_over_a_slow_peers_rescue`, `woken_builder_spends_its_wait_on_catching_up`, `restarted_builder_has_its_peers_pools_before_it_makes_a_block`
- **Tests:** none

## Known issue

A restarted or woken builder makes it from a small part of its peers' pools.
