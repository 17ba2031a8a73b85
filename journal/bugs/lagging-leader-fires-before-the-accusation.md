# lagging-leader-fires-before-the-accusation

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of old disks in a group with a member down
- **Cases:** `member_that_was_down_fires_no_revoked_state_from_old_disks`
- **Tests:** `no_leader_fires_a_state_that_any_witness_knows_to_be_old`, `a_witness_counts_although_its_member_dies_before_it_has_caught_up`, `a_close_fires_although_a_member_dies_before_it_has_caught_up`

## How it showed

One member was down while state 2 was acknowledged. All three directories were put back from before that, with the keys' files left, and started after state 1's lock. The member that had been down won the election, and the builder got state 1. The other two reported the loss 70 and 100 ms after that election. It is a race, which showed in three of the seven runs that this member led. With no member down it also showed once in three runs, when all were killed right after the acknowledgement, and one witness was still behind.

The manual says that a node holds each close that was there at a loss.

## Cause

A member judged by its witness only once it had caught up, and said nothing until then. So a leader whose own witness showed no loss found its log complete, and the very members that were about to accuse it confirmed its lead for the firing.

## Fix

A member [tells the others what its witness has seen](../witness.md#in-a-group), ahead of its first greeting. A log is not complete while it lacks that. If the member then goes silent, the leader makes the accusation in its place.

A list of runs that a leader had named just after its own refill could never answer a witness. That would now have held closes for good, so it counts like a full list.

## Cost

A note of about 50 bytes more ahead of each greeting, or 110 while a witness is open. No close waits for a member that is catching up.
