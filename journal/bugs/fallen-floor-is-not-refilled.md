# fallen-floor-is-not-refilled

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** `evicted_payments_return_to_the_builder_when_its_floor_falls`, `a_payment_that_only_the_builder_evicted_is_offered_again`, `reminder_after_a_block_goes_only_one_hop`
- **Tests:** none

## Known issue

What a builder evicted returns at 1,024 in 16 s.
