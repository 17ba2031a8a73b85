# one-call-hangs-the-node

- **State:** open
- **Rank:** 1
- **Kind:** crash or hang
- **Cases:** `an_import_with_200000_ancestors_stops_the_node_for_good`, `a_list_of_40000_signed_transactions_is_verified_for_ever`
- **Tests:** none

## Known issue

An import does so across restarts. A long list is verified for ever.
