# armed-ladders-bid-against-each-other

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of saved records
- **Cases:** `armed_ladders_bid_against_each_other`, `a_groups_ladders_on_one_coin_do_not_bid_against_each_other`
- **Tests:** `a_rival_is_outbid_although_another_ladder_spends_from_it`, `armed_ladders_bid_against_each_other`

## How it showed

- **Steps:** Arm a justice ladder from 1,000 sat. Sign it again from 1,500 sat, and arm that too. Confirm the cheat.
- **Expected:** It pays 1,500 sat. The same two ladders do so by `submitladder`.
- **Got:** Within 3 s it pays 3,072,000 sat, the top rung. The pool is empty, there is no attacker, and 100 blocks are left. Each ladder takes the other for a rival.

## Cause

A record that was armed ends no other (`record.rs:201`, `supersede.rs:95`), even after the pool has accepted it. The journal gives that rule. No document for users does. Lines are those of 5c6418f6.

## Fix

A ladder [waits behind another ladder of its node](../own-ladders.md) that pays for the next block, whether its own pool or a builder names that one. Both records stay.

## Cost

No format or protocol changes. Of two ladders that share a coin, the cheaper may now win. Each refused rung costs a lookup of its conflicts, which was not measured. Different ladders on separate nodes still outbid each other.
