# superseded-row-refuses-an-arming-while-incomplete

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's review of the fixes for merges and damage
- **Cases:** `superseded_arming_refuses_no_other_while_the_store_is_incomplete`
- **Tests:** `a_superseded_row_that_waits_for_a_restore_yields_to_an_arming_or_an_abandonment_for_good`

## How it showed

A superseded record ends at once. At a damaged node a timed spend was armed and bumped, and the bump was abandoned. Another timed spend of that coin got -8, which said to abandon the first. That got -28, and changed nothing. d8508d99 passes.

## Cause

A superseded row now [waits for the restore](../damage.md#a-superseded-row-waits-for-the-restore). The check of timed spends in `watch/claims.rs` counts it as armed.

## Fix

A row stands in an arming's way only if later calls have left something of it. Otherwise the arming's own write ends it, with a tombstone: a restore could else revive it beside the new one, and it may be revoked by then. That holds for a close in another slot too. An abandonment now finds such a row.

## Cost

An arming that meets another row reads that row's later records.
