# fallen-floor-is-not-refilled

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the model review of 33d1d67
- **Cases:** `evicted_payments_return_to_the_builder_when_its_floor_falls`, `a_payment_that_only_the_builder_evicted_is_offered_again`, `reminder_after_a_block_goes_only_one_hop`
- **Tests:** `all_that_was_evicted_comes_back_when_the_floor_falls`, `what_a_full_pool_refused_comes_when_a_block_makes_room`, `a_fallen_floor_is_refilled_from_a_neighbour_that_gets_the_block_late`, `a_package_returns_past_relays_that_refuse_it_to_a_builder_that_has_restarted`

## How it showed

A builder's pool was full, and a block made room. What it had evicted came back from its neighbour at 1,024 transactions in 16 s, so some took minutes. A saved package whose node was two hops away did not come back in 14 blocks.

## Cause

Only the routine pages of pool sync looked for what had been under a floor. The saving node announced its best records after each block, but a neighbour that held them passed nothing on.

## Fix

The pool remembers the highest feerate that it may have turned away. If a change of tip leaves its floor below that, gossip tells each neighbour both, and pages through the neighbour's pool from the one down to the other, to the end.

Watching the floor alone was not enough. A full pool refuses what it would evict at once, and that does not raise its floor. A sync from the top would have been simpler, but it lists whole pools on every link after a block, and reaches the part that matters last.

Without a courier, a record that a block has left out although it outbid it goes by express again. Relays that have long held it pass it on, so it reaches the builders whatever lost it on the way.

## Cost

A full pool asks each neighbour for at least one page after each block. No message is new, and an old neighbour answers well enough. A repeat shows its route roughly where a payment came from, and only a node's best 64 records are repeated after a block.
