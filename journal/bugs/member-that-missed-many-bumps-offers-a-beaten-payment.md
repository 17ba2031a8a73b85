# member-that-missed-many-bumps-offers-a-beaten-payment

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on records at the limits
- **Cases:** `beaten_payment_is_not_offered_by_a_member_that_missed_many_bumps`, `beaten_payment_is_not_offered_after_many_bumps_at_a_restarted_node`
- **Tests:** `a_child_notes_its_beaten_parent_before_the_records_that_tell_of_that_are_forgotten`

## How it showed

A payment has a child that was saved apart. The wallet replaces the payment 100 times while one follower is down. When that follower is back, it offers the child with the replaced payment (`asked` is true there, and false at the leader). Once the last replacement is abandoned and has left the pools, the builder holds the replaced payment, whose status is -5. With 10 bumps, or with the follower up, paused or cut off, it stays beaten. A lone node does the same if the bumps come just after a restart with 100,000 better records (the case `beaten_payment_is_not_offered_after_many_bumps_at_a_restarted_node`). It breaks the promises on ended records and remainders: "A beaten transaction is never offered again", and a child saved apart "waits".

## Cause

A child learns that its ancestor is beaten from the superseded record, when it is next reconciled. A member that starts applies the whole log first, and a busy lone node reaches the child last. By then the cap on superseded records had taken that record. The quota for ended records could do the same. f7429a71 does it too.

## Fix

Before a cap or a quota forgets an ended record, [every wanted record with an ancestor on one of its coins notes what is beaten](../wishes.md#what-a-cap-has-forgotten). If one cannot be read, the ended record stays for now.

## Cost

One look in the index for each coin of a forgotten record, and a read of each such descendant.
