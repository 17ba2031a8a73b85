# child-of-a-fired-parent-stays-armed

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** seeds 500254, 700326, 700398 and 701125 of `a_tower_keeps_its_promises`
- **Tests:** `a_parent_that_has_just_fired_and_is_kept_out_counts_as_pooled`, `an_armed_record_fires_as_soon_as_its_parent_is_kept_out`

## How it showed

Two records are armed, and the second spends the first. The first fires, and a full pool keeps it out. The second could pay for both, but stays armed.

If its parent is a rung that a ladder climbs to, or is saved and only later comes to wait for the floor, it fires a block late.

## Cause

[A saved parent that only its fee keeps out counts as pooled](evicted-fee-coin-keeps-a-justice-armed.md). So the armed rows are checked against each new record. But they heard only of the records that calls and the log bring, and a firing is neither. A group woke the child once the log had adopted the parent. A lone node never did.

## Fix

A reconciliation tells the armed rows of any record that it newly leaves out of the pool. A first fix told them only of firings, and 1,500 more seeds found the other forms.

## Cost

One look in the armed index for each txid of such a record, if anything is armed.
