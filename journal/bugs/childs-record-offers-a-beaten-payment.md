# childs-record-offers-a-beaten-payment

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of saved records
- **Cases:** `beaten_payment_is_offered_by_its_childs_record`
- **Tests:** `a_beaten_ancestor_of_one_rung_stops_no_ladder`, `a_ladder_leaves_out_the_rungs_that_need_a_beaten_payment`, `a_child_that_was_saved_apart_offers_no_beaten_parent`, `beaten_payment_is_offered_by_its_childs_record`

## How it showed

- **Steps:** Save A. Save its child B in a second call. Bump A with A2. Abandon A2. Restart the node, which has no peers.
- **Expected:** A stays out, as it does if A and B came in one call. **Got:** The node puts A back in its empty pool. A's status is -5 meanwhile, so the wallet cannot see or abandon it by its txid.

## Cause

Only the remainders of the superseded record noted what was beaten. A record that had the payment as an ancestor was not told.

## Fix

Before a record offers an ancestor, its reconciliation asks whether a later bump has beaten that. If so it notes it on disk, and waits as a remainder does. A child that is saved after the bump, because the payment came back, still offers it: that wallet has chosen the payment again.

The first version also noted an ancestor that only some rungs of a ladder have. That stopped the whole ladder, even at its deadline, as the one-node model showed in 5 histories of 3,000. The second counted only an ancestor of every rung, so a ladder could still offer a beaten transaction with one rung. Now such a rung is left out, and the ladder chooses among the rest.

Rewriting the descendants' records as part of the bump was considered and not built. It would miss a child that is imported later, and would make a bump's entry as large as all of them.

## Cost

A few lookups in the index for each unpooled ancestor of a record that is reconciled, while the node has any ended record. This was not measured.
