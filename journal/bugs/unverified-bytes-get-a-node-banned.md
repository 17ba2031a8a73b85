# unverified-bytes-get-a-node-banned

- **State:** open
- **Rank:** 1
- **Kind:** security, broken promise
- **Cases:** `forged_twin_gets_an_honest_relay_banned`, `forged_twin_does_not_end_links_between_builders`, `imported_forgery_gets_the_courier_banned`, `an_import_with_one_wrong_bit_gets_the_node_banned_by_every_builder`, `a_ladder_with_an_undone_dusty_ancestor_gets_the_node_banned_by_its_peers`
- **Tests:** none

## Known issue

It passes on a forged twin, a bad import or dust, and loses every link.
