# waiting-records-are-not-sent-again

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Cases:** `a_waiting_payment_behind_64_others_is_never_sent_again`, `waiting_payments_push_a_package_out_of_the_courier`, `waiting_payment_is_sent_only_after_blocks`
- **Tests:** none

## Known issue

Only the best 64, or the best 16 MiB, and only after a block.
