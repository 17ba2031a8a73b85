# small-number-parcel-is-a-free-pin

- **State:** fixed
- **Rank:** 1
- **Kind:** security
- **Found by:** a model's test of d8508d99, on delivery and the feed
- **Cases:** `a_pin_at_a_wallets_node_must_risk_its_fee`
- **Tests:** `only_a_new_call_may_not_end_in_a_small_number`, `a_relay_sees_a_spend_that_the_builders_hold`

## How it showed

A stranger asks a wallet's node, with default settings, to carry a parcel to no builder. The parcel is a channel partner's commitment, with a child that pays half a coin and has a second input whose signature script is `OP_1`. The node pools it. No builder ever takes it, since gossip refuses such a script, so it costs the stranger nothing and never goes away. After four empty blocks the wallet's own close, which the builder would accept, is still refused with `insufficient fee`, 49,900,439 sat short. With `OP_0` the same pin reaches the builder and is paid for. It breaks security.md's "Only three delays are free", and promise 3 for the builders' pools, in which nothing conflicts. Records that were saved or armed beforehand do get through.

## Cause

Every parcel was exempt from the rule against small numbers, also one that a relay was only asked to carry, and gossip was not. So a relay pooled what no other node would take from it.

## Fix

One policy holds for every way into a pool: gossip, the feed, pool sync and parcels all take such a script, as blocks do. Only a wallet's new call is refused. The pin so reaches the builders, and is paid for.

A relay could instead have carried such a parcel without pooling it. That would have left builders with spends that no relay sees.

## Cost

Until they upgrade, nodes of d8508d99 refuse such a transaction from gossip, and blame nobody for it.
