# payment-is-watched-once

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Cases:** `fallback_survives_a_restart`, `fallback_watches_a_repeated_call`, `fallback_notices_builders_that_lost_the_payment`, `fallback_works_with_one_builder_left`, `fallback_survives_an_overflowing_summary`, `fallback_sees_through_a_heavier_twin`, `a_payment_on_an_island_leaves_after_a_restart`, `island_payments_all_reach_two_builders`, `island_payment_is_rebroadcast_after_a_restart`, `island_payment_goes_once_its_node_is_no_longer_cut_off`, `payment_leaves_an_island_although_one_of_two_builders_lies`
- **Tests:** none

## Known issue

A restart, a cut, a false match or an attacker ends the watch, and it never reaches a builder.
