# small-number-child-stops-its-parents-gossip

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `a_strangers_child_does_not_stop_a_payments_gossip`
- **Tests:** `only_a_new_call_may_not_end_in_a_small_number`, `a_strangers_child_does_not_stop_a_payments_gossip`

## How it showed

A node with the courier and carrying off sends a payment of 17 sat/vB that has an anchor. A stranger has left that payment at the relay on its way, with a well-paying child whose signature script is `OP_1`. After 40 s the builder still lacks the payment. With `OP_0` it arrives. It breaks promise 3 for such a node.

## Cause

Only a chunk's last child is offered. The next node finds the package `Invalid` (relay/src/intake/settling.rs), and that outcome leaves no remainders, which are the defence against a child that the next node refuses. Give a refusal by policy its remainders. Keeping such a parcel out of a relay's pool would cure this case, but not a builder's pool sync. Proven by the control. f7429a71 does not pool such a parcel.

## Fix

[Every way into a pool has one policy](small-number-parcel-is-a-free-pin.md#fix).

## Cost

None beyond that page's.
