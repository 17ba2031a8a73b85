# one-report-sets-the-price

- **State:** open
- **Rank:** 1
- **Kind:** wrong answer, security
- **Cases:** `one_builders_price_stands_alone_after_two_blocks_at_once`, `reports_are_forgotten_after_two_blocks_at_once`, `a_restart_sends_a_ladder_up_before_the_builders_have_reported`, `one_builder_of_five_sets_the_going_price`
- **Tests:** none

## Known issue

Reorganizations and starts lose reports, and the median is of one or none.
