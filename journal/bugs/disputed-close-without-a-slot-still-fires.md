# disputed-close-without-a-slot-still-fires

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a review of [the cure that lists the dispute](merge-leaves-a-revoked-state-without-its-slot.md)
- **Cases:** `merge_sends_no_disputed_revoked_state_of_the_node`
- **Tests:** none

## Known issue

A close that was armed without a slot can still fire after a merge has listed it as disputed by a later state. Arm every close in a slot, and abandon such a close at once.

## How it showed

The node armed state 41 without a slot, and the other store armed 41 and 42 in one. The merge listed the dispute and failed. Nobody acted, and the builder got 41 at its height.

## Cause

In a dispute the node's call stands, and nothing holds it back. The backup knows that the same transaction is state 41 of a slot that has reached 42, and the merge does not use that. Two rival closes that both lack a slot are not compared at all.
