# justice-sleeps-once-its-pooled-fee-coin-is-evicted

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on armed records
- **Cases:** `a_justice_fires_although_its_fee_coin_was_evicted`
- **Tests:** `a_row_keeps_the_parent_of_its_fee_coin_that_was_only_pooled`, `a_row_sends_no_kept_parent_past_its_rival_and_keeps_no_close`

## How it showed

A justice's fee coin is the change of a payment that is in the node's pool when `armladder` succeeds, but was sent through another node. Fees rise, the payment is evicted, and the cheat confirms. At its deadline the justice is still `armed`, although the builder would take its top rung. It has a label, yet `listatrisk` is empty and `ferro status` exits with 0. `submitladder` would have saved that parent. It breaks the brief's saved package, and the promises on `listatrisk` and warnings. lightning.md asks the wallet to submit that parent, but the arming neither refuses nor warns.

## Cause

An arming keeps none of its pooled ancestors, and only a saved parent counts (saved/src/watch/parents.rs). That is by reading. It is the form that evicted-fee-coin-keeps-a-justice-armed lists under Cost. Save the unconfirmed ancestors with the row, or as a payment in the same call. Also list an armed record whose funding is spent by its awaited parent.

## Fix

[The rule for parents](../present-parents.md) has a row keep the ancestors that were pooled at its arming, and fire with them.

## Cost

See that page.
