# displaced-payment-is-not-offered-again

- **State:** open
- **Rank:** 1
- **Kind:** broken promise, security
- **Cases:** `payment_that_a_package_displaced_at_the_builders_is_not_offered_again`
- **Tests:** none

## Known issue

A counterparty keeps it out of a block, on default settings.
