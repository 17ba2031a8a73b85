# added-node-that-dialled-first-carries-nothing

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the promise check, as S28 in `group+gossip`
- **Cases:** `added_node_that_dialled_first_carries_nothing`
- **Tests:** `added_node_that_dialled_first_carries_nothing`

## Conditions

Two relays name each other, as the members of a group do, and one of them has no other outbound peer. After a restart of either, the other may win the race to dial.

## Cause

Only outbound links and builders became carriers. An added node whose link came in counts as linked, so it is not dialled.

## Fix

An added node is a carrier, whichever side dialled.
