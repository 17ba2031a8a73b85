# full-disk-brings-an-armed-deadline-forward

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the node's tests in CI
- **Cases:** none
- **Tests:** `an_armed_ladder_fires_and_meets_its_deadline_while_the_disk_holds_the_tip_back`

## Known issue

While a full disk holds the tip back, an armed ladder counts its deadline from too low a block. It can pay its top rung sooner than it needs to.

## How it showed

With a deadline of six blocks, the ladder shows its top rung at a depth of four instead of five. The test stops there, so its variants with a delay and a restart do not run.

## Cause

`armed_deadline_height` in `crates/saved/src/record.rs` looks for the parent in the chain up to the tip, and not in `chain.ahead()`. 948cebf0 dropped that part of the fix of [full-disk-keeps-an-armed-ladder-from-firing](full-disk-keeps-an-armed-ladder-from-firing.md).
