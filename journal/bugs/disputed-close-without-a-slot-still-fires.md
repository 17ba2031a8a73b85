# disputed-close-without-a-slot-still-fires

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a review of [the cure that lists the dispute](merge-leaves-a-revoked-state-without-its-slot.md)
- **Cases:** `merge_sends_no_disputed_revoked_state_of_the_node`
- **Tests:** `no_merge_leaves_a_revoked_state_free_or_holds_one_that_nothing_disputes`, `a_disputed_close_is_held_through_a_restart_and_a_backup_until_it_is_armed_again`, `a_close_that_the_other_store_has_ended_is_held`, `a_state_that_has_fired_at_the_other_store_is_not_sent_beside_the_nodes_rival`, `no_spend_of_its_fee_coin_at_the_other_store_holds_a_close`

## How it showed

The node armed state 41 without a slot, and the other store armed 41 and 42 in one. The merge listed the dispute and failed. Nobody acted, and the builder got 41 at its height.

## Cause

In a dispute the node's call stands, and nothing holds it back. The backup knows that the same transaction is state 41 of a slot that has reached 42, and the merge does not use that. Two rival closes that both lack a slot are not compared at all.

## Fix

A merge [holds each close](../merges.md#what-no-stamp-can-bring-about) that an unseen call of the other store may have revoked, before it imports anything. That covers two closes without slots, two slots of one funding, a close that the other store has ended, and timed records without `funding`.

## Cost

The latest state waits too, with an alarm, until its wallet arms it again or the operator releases it. So does a disputed timed payment without `funding`, since nothing tells it from a close. Such a merge lists the node's records twice. A row of kind 11 can say that it counts as a close.
