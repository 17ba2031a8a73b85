# childs-record-offers-a-beaten-payment

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of saved records
- **Cases:** `beaten_payment_is_offered_by_its_childs_record`
- **Tests:** none

## Known issue

A replaced payment is broadcast again.

## How it showed

- **Steps:** Save A. Save its child B in a second call. Bump A with A2. Abandon A2. Restart the node, which has no peers.
- **Expected:** A stays out, as it does if A and B came in one call. **Got:** The node puts A back in its empty pool. A's status is -5 meanwhile, so the wallet cannot see or abandon it by its txid.

## Cause

Only the remainders of the superseded record note what is beaten (`remainder.rs:31`). A record that has A as an ancestor is not told. Lines are those of 5c6418f6.
