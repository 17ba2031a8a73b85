# evicted-payment-gets-no-refusal

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent check of a record against the promises
- **Cases:** `a_builder_that_evicts_a_payment_is_listed_as_refusing`
- **Tests:** `each_builder_that_evicts_a_payment_gives_a_quote_and_is_then_left_in_peace`, `a_builder_that_evicts_a_payment_is_listed_as_refusing`

## How it showed

- **Steps:** A relay with its courier sends a payment and a package to three builders. One builder's pool fills, and evicts both.
- **Expected:** Both statuses list that builder's refusal. The package's does.
- **Got:** After 25 s the payment has `holding` 2 of 3, and nobody refusing. The wallet gets no quote. docs/wallets.md takes such a builder for one that has not answered.

## Cause

Only a package is sent to a builder whose floor it misses (`crates/delivery/src/sender/steps.rs:138` and `:356`). That looks deliberate. Lines are those of 5c6418f6.

## Fix

A builder that has answered is either holding or refusing. Each round [sends a parcel](../../crates/delivery/src/sender/steps.rs) to the builders that lack it, whose floors keep it out, and of which it has no refusal. A payment goes through its carrier, so its source stays hidden. A builder passes such a parcel on even if its own floor refuses it.

Treating a payment as a package was rejected. That would send it at once and every minute, in the queue of the offers that can succeed, just when all pools are full.

## Cost

Reasoned: about one more copy of an evicted payment for each builder. It has the budget of offers that cannot succeed, waits while builders are slow, and is repeated at doubling waits if no answer comes. The quote comes up to a round later than a package's, and is not kept fresh: its `age_s` says how old it is.
