# justices-bid-against-each-other

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent review of the design
- **Cases:** `justices_of_one_version_3_cheat_do_not_bid_against_each_other`, `justices_that_overfill_a_cluster_do_not_bid_against_each_other`, `a_groups_justices_do_not_bid_against_each_other`
- **Tests:** `justices_that_no_pool_holds_together_all_confirm_on_their_first_rungs`, `a_builder_that_holds_another_ladder_instead_raises_none`, `a_waiting_ladder_still_meets_its_deadline`

## How it showed

70 justices pay 141,000,000 sat where 70,000 would do.

## Fix

A ladder [waits behind another ladder of its node](../own-ladders.md) that pays for the next block, whether its own pool or a builder names that one. Both records stay.

## Cost

No format or protocol changes. Of two ladders that share a coin, the cheaper may now win. Each refused rung costs a lookup of its conflicts, which was not measured. Different ladders on separate nodes still outbid each other.
