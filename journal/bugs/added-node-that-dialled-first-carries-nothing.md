# added-node-that-dialled-first-carries-nothing

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the promise check, as S28 in `group+gossip`
- **Cases:** `added_node_that_dialled_first_carries_nothing`
- **Tests:** `added_node_that_dialled_first_carries_nothing`

## Known issue

If a node dials only its `addnode` peers, and those have dialled it first, it gets no receipts except by courier, and its payments have only gossip. Add a peer that does not dial it, or leave `peers.outbound` above 0.

## Conditions

Two relays name each other, as the members of a group do, and one of them has no other outbound peer. After a restart of either, the other may win the race to dial.

## Cause

Only outbound links and builders become carriers. An added node whose link came in counts as linked, so it is not dialled.
