# replaced-package-comes-back

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer, broken promise
- **Cases:** `a_replaced_payment_does_not_come_back_from_a_node_that_was_away`, `a_replaced_payment_does_not_come_back_from_a_backup`, `restore_brings_back_nothing_that_was_replaced_since`, `the_order_of_imports_decides_which_records_live`, `a_superseded_ladder_does_not_come_back_through_a_gateway`
- **Tests:** none

## Known issue

From a backup or a node that was away. A ladder then paid 90,000 sat for 9,000.
