# payment-keeps-its-old-feerate

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the core
- **Cases:** none
- **Tests:** `a_payment_leaves_an_island_once_its_cheap_parent_has_confirmed`

## How it showed

A node on an island saved a payment of 100 sat/vB whose cheap parent kept it under the builders' floors. The parent then confirmed. The builders would now have taken the payment, but it had not reached them after 77 s, in 2 runs of 2. One that was sent after the parent had confirmed took 8 s.

## Cause

The watch over payments went by the feerate at the time of saving, and sends nothing that is under the floors.

## Fix

When a payment's unconfirmed ancestors change, or a start takes it up again, the watch is told what it now pays in the node's pool. It keeps its evidence, so a payment that the builders have shown is not sent.

## Cost

A lookup in the pool for each of its transactions at those times. A payment that is not in its own node's pool keeps its old feerate, and the courier still orders it by that.
