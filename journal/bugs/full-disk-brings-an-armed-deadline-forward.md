# full-disk-brings-an-armed-deadline-forward

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the node's tests in CI
- **Cases:** none
- **Tests:** `an_armed_ladder_fires_and_meets_its_deadline_while_the_disk_holds_the_tip_back`

## How it showed

While a full disk held the tip back, a ladder with a deadline of six blocks showed its top rung at a depth of four instead of five.

## Cause

`armed_deadline_height` looked for the parent only up to the tip, and so took it to confirm just above that. 948cebf0 had dropped that part of the fix of [full-disk-keeps-an-armed-ladder-from-firing](full-disk-keeps-an-armed-ladder-from-firing.md).

## Fix

`Reached` (`crates/saved/src/reached.rs`) is the one view of the chain for firings and deadlines. `count_start` now demands that type, which showed a third caller without it: a sole survivor's unapplied rows.

Those rows now see their locks end. By reading, they still miss a parent that is only in a held-back block and was never pooled, since such blocks are searched only for the applied rows.

## Cost

None, by reasoning.
