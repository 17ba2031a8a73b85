# arming-without-room-for-its-ancestors-sleeps

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's reading of [the cure for a full quota](kept-ancestors-refuse-a-slots-next-state.md)
- **Cases:** `a_close_that_is_armed_at_a_full_quota_outlasts_its_fee_coins_eviction`
- **Tests:** `the_next_states_of_a_full_node_share_one_copy_and_fire_after_its_eviction`, `an_ancestor_goes_once_nothing_borrows_it_or_it_is_buried`, `a_backup_has_the_ancestors_in_any_order`, `a_record_borrows_nothing_that_it_awaits_or_that_closes_its_channel`, `a_close_that_has_lost_a_parent_is_at_risk_once_its_time_has_come`, `the_ancestors_of_armings_take_one_more_quota_at_most_and_none_of_anothers`

## How it showed

A slot's next state was armed at a full node, with a fee coin that was only pooled. Fees rose, the lock ended, and the close stayed armed, with no warning. It is what is left of [an earlier bug](justice-sleeps-once-its-pooled-fee-coin-is-evicted.md).

## Cause

Each row had its own copies, which were charged with it. The node must take a next state, or its wallet could not revoke the last, so it left the copies out.

## Fix

Each ancestor has [one row for all of its owner's records](../present-parents.md#one-copy-for-all-of-an-owners-rows), in a room of its own. A record that is due but for a parent which it did not await is in `listatrisk`.

## Cost

Each owner can store one more armed quota. Beyond that much of distinct ancestors with under six confirmations, a record has only the listing. So has one that was armed while a member of d8508d99 was in its group. Rows of kinds 11 and 12 are new.
