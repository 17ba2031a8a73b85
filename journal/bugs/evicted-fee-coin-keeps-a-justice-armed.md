# evicted-fee-coin-keeps-a-justice-armed

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent check of a record against the promises
- **Cases:** `an_evicted_fee_coin_does_not_keep_a_justice_armed`
- **Tests:** `a_parent_that_only_its_fee_keeps_out_counts_as_pooled`, `a_parent_that_a_rival_keeps_out_is_missing`

## How it showed

A justice's fee coin was the change of its wallet's own saved payment. Fees rose, the payment was evicted, and the cheat confirmed. At its deadline the justice was still `armed`, although the same node would have accepted its top rung.

## Cause

A parent counted as missing unless it was pooled or confirmed. A call may also spend a saved parent that only its fee keeps out.

## Fix

`crates/saved/src/watch/parents.rs` gives armed records the rule of calls. Such a parent lets a record fire, and is saved as its ancestor. It is not awaited either. Otherwise a justice that is armed after its cheat would count its deadline from the fee coin, and never reach it.

Counting every parent that an open record has would be simpler. But a commitment that the partner's has displaced is such a parent, and its claims would then outbid the other commitment and show their preimages.

The first version also fired on a parent whose record had not been offered since a start. Seed 5472 of `a_tower_keeps_its_promises` showed that, with a parent that a rival kept out. The record now waits for that offer.

## Cost

The node must have the parent. One that it has only seen in its pool is missing once it is evicted, so a wallet had to submit the parent of its fee coin. [The row now keeps it](../present-parents.md).

By reasoning, a record whose parent is saved and displaced is checked at each block.
