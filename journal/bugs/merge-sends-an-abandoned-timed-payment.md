# merge-sends-an-abandoned-timed-payment

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's review of the fixes for merges and damage
- **Cases:** `merge_sends_no_abandoned_timed_payment`
- **Tests:** none

## Known issue

A merge takes a timed payment or close that has no `funding` and no slot for a justice. So it comes back although one store has abandoned it, and can fire at once.

## How it showed

Only a watch or a justice may outlast its end in a merge. A payment with a locktime was armed at two stores, and then abandoned at one. Merging the other's backup there exited 0, and the builder got the payment. The clocks were right, and d8508d99 passes.

## Cause

`add_wanted` in `merge/history.rs` makes a `Guard` of every arming that has no slot and does not spend its `funding`. Unlike `is_justice`, it does not ask whether a parent was missing.
