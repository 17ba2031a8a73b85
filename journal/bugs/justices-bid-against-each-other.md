# justices-bid-against-each-other

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent review of the design
- **Cases:** `justices_of_one_version_3_cheat_do_not_bid_against_each_other`, `justices_that_overfill_a_cluster_do_not_bid_against_each_other`
- **Tests:** none

## Known issue

70 justices pay 141,000,000 sat where 70,000 would do.
