# import-weakens-a-package

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** `a_payment_does_not_take_the_courier_from_an_acknowledged_package`, `imported_payment_does_not_weaken_a_package`
- **Tests:** none

## Known issue

It becomes a payment: no courier, and 24 blocks for 144.
