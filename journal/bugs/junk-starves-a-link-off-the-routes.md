# junk-starves-a-link-off-the-routes

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** `junk_does_not_hold_a_rescue_whose_node_has_only_been_dialled`

## Known issue

If no chain of honest outbound links leads from your node to a builder, a payment must cross links that the builder's side has dialled. An attacker who throttles such a link, and sends a few hundred payments a second that outbid yours, can hold yours there for over 30 s. Leave the courier on, or give your node an `addnode` that is near a builder.

## Cause

The [shortlist](junk-starves-a-gossip-link.md) that a stranger gets does not rank the node's own payments by their way, and a stranger's word that it is behind goes no further. So it helps only a
payment that reached the sender by a quiet link.

## Tried

Nothing more was built. Telling strangers would let anyone ask any node which payments are its own. Passing their word on has no direction to follow, so one stranger
would keep the whole network listing, and every outbound peer would learn the same.

## Left to try

A node whose operator has turned the courier off could tell strangers too, or one that has no route could pass their word on.
