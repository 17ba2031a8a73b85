# child-of-a-fired-parent-stays-armed

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** seed 500254 of `a_tower_keeps_its_promises`
- **Tests:** `a_parent_that_has_just_fired_and_is_kept_out_counts_as_pooled`, `seeds_that_once_failed_pass`

## How it showed

Two records are armed, and the second spends the first. The first fires, and a full pool keeps it out. The second could pay for both, but stays armed.

## Cause

[A saved parent that only its fee keeps out counts as pooled](evicted-fee-coin-keeps-a-justice-armed.md). So the armed rows are checked against each new record. But they heard only of the records that calls and the log bring, and a firing is neither. A group woke the child once the log had adopted the parent. A lone node never did.

## Fix

A firing tells the armed rows of its record too.

## Cost

One look in the armed index for each txid of a firing.
