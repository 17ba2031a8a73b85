# superseded-row-refuses-an-arming-while-incomplete

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's review of the fixes for merges and damage
- **Cases:** `superseded_arming_refuses_no_other_while_the_store_is_incomplete`
- **Tests:** none

## Known issue

While a store is incomplete, a timed record that was superseded still refuses another timed spend of its coin, and cannot be abandoned. Call `markcomplete`.

## How it showed

A superseded record ends at once. At a damaged node a timed spend was armed and bumped, and the bump was abandoned. Another timed spend of that coin got -8, which said to abandon the first. That got -28, and changed nothing. d8508d99 passes.

## Cause

A superseded row now [waits for the restore](../damage.md#a-superseded-row-waits-for-the-restore). The check of timed spends in `watch/claims.rs` counts it as armed.
