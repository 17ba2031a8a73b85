# merge-sends-an-abandoned-timed-payment

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's review of the fixes for merges and damage
- **Cases:** `merge_sends_no_abandoned_timed_payment`
- **Tests:** `an_abandoned_timed_payment_is_disputed_and_stays_ended`

## How it showed

Only a watch or a justice may outlast its end in a merge. A payment with a locktime was armed at two stores, and then abandoned at one. Merging the other's backup there exited 0, and the builder got the payment. The clocks were right, and d8508d99 passes.

## Cause

`add_wanted` in `merge/history.rs` makes a `Guard` of every arming that has no slot and does not spend its `funding`. Unlike `is_justice`, it does not ask whether a parent was missing.

## Fix

The merge asks `is_justice`. Any other arming and its end are a dispute, in which the node's call stands.

## Cost

A justice that was first armed when its parent was already known is disputed too, and is no longer kept unasked.
