# member-that-missed-many-bumps-offers-a-beaten-payment

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on records at the limits
- **Cases:** `beaten_payment_is_not_offered_by_a_member_that_missed_many_bumps`, `beaten_payment_is_not_offered_after_many_bumps_at_a_restarted_node`
- **Tests:** none

## Known issue

A member that missed over 64 bumps of a payment offers that payment again with its child.

## How it showed

A payment has a child that was saved apart. The wallet replaces the payment 100 times while one follower is down. When that follower is back, it offers the child with the replaced payment (`asked` is true there, and false at the leader). Once the last replacement is abandoned and has left the pools, the builder holds the replaced payment, whose status is -5. With 10 bumps, or with the follower up, paused or cut off, it stays beaten. A lone node does the same if the bumps come just after a restart with 100,000 better records (the case `beaten_payment_is_not_offered_after_many_bumps_at_a_restarted_node`). It breaks the promises on ended records and remainders: "A beaten transaction is never offered again", and a child saved apart "waits".

## Cause

Each member works out `beaten` by itself, when it reconciles the child, from the superseded record (saved/src/reconciler/beaten.rs, and 53 for the local write). A member that starts applies the whole log before it reconciles anything, and a busy lone node reaches the child last. By then that record is forgotten (saved/src/catalog/mod.rs). That is by reading, and the controls agree. One cure: note `beaten` in the descendants when the bump is applied, or forget no superseded record while an unjudged record has it as an ancestor. f7429a71 does it too.

## Left to try

No cure has been built. The idea under Cause is untried.
