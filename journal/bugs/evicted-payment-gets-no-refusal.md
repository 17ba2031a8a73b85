# evicted-payment-gets-no-refusal

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent check of a record against the promises
- **Cases:** `a_builder_that_evicts_a_payment_is_listed_as_refusing`
- **Tests:** none

## Known issue

A builder that evicts a payment is listed neither as holding it nor as refusing it.

## How it showed

- **Steps:** A relay with its courier sends a payment and a package to three builders. One builder's pool fills, and evicts both.
- **Expected:** Both statuses list that builder's refusal. The package's does.
- **Got:** After 25 s the payment has `holding` 2 of 3, and nobody refusing. The wallet gets no quote. docs/wallets.md takes such a builder for one that has not answered.

## Cause

Only a package is sent to a builder whose floor it misses (`crates/delivery/src/sender/steps.rs:138` and `:356`). That looks deliberate. Lines are those of 5c6418f6.
