# small-number-parcel-is-a-free-pin

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `a_pin_at_a_wallets_node_must_risk_its_fee`
- **Tests:** none

## Known issue

A stranger can leave a pin at a relay that never reaches a builder, and so costs nothing.

## How it showed

A stranger asks a wallet's node, with default settings, to carry a parcel to no builder. The parcel is a channel partner's commitment, with a child that pays half a coin and has a second input whose signature script is `OP_1`. The node pools it. No builder ever takes it, since gossip refuses such a script, so it costs the stranger nothing and never goes away. After four empty blocks the wallet's own close, which the builder would accept, is still refused with `insufficient fee`, 49,900,439 sat short. With `OP_0` the same pin reaches the builder and is paid for. It breaks security.md's "Only three delays are free", and promise 3 for the builders' pools, in which nothing conflicts. Records that were saved or armed beforehand do get through.

## Cause

relay/src/intake/judge.rs exempts every parcel from `check_unsaved`, also one that a relay was only asked to carry, and delivery/src/carrier.rs sends nothing on if `wanted` is empty. So a relay pools what no other node will take from it. Let a relay prove and carry such a parcel without pooling it, or drop the rule for gossip too. The cause is proven by the control. f7429a71 does not pool such a parcel.

## Left to try

No cure has been built. The idea under Cause is untried.
