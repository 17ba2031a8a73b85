# waiting-records-are-not-sent-again

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `a_waiting_payment_behind_64_others_is_never_sent_again`, `waiting_payments_push_a_package_out_of_the_courier`, `waiting_payment_is_sent_only_after_blocks`
- **Tests:** `every_waiting_payment_returns_to_a_builder_that_restarts`, `a_waiting_package_that_memory_has_no_room_for_returns_to_a_builder_that_restarts`

## How it showed

A record that was too cheap for its own node's pool never returned to a builder that had restarted, if 64 better ones waited, or 16 MiB of them. Even the best payment waited for a block.

## Cause

Both bounds chose who was served, and always the same ones.

## Fix

Waiting payments are [watched](payment-is-watched-once.md) like any other. The rechecker, which goes round all waiting records, keeps each that memory has no room for at hand for 12 s, so the builders are asked about it.
For a node without a courier, each block has the best 64 that only its floor keeps out pushed on, and 64 others in turn.

The pushes go by a look at the record. At first that also put it back in the pool with `saved.restore` off, which a scenario caught.

## Cost

Up to 4 MiB more of records in memory. A lap of 900,000 waiting records takes an hour at the default `saved.rechecks_per_s`, and a payment that comes round goes by courier unless it is under every builder's floor.
