# restored-abandoned-copy-ends-a-later-arming

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent attempt to break the fixes of restores
- **Cases:** `restore_keeps_an_arming_of_what_was_abandoned_before_the_loss`
- **Tests:** `restores_leave_what_one_node_would_hold`, `restore_keeps_an_arming_of_what_was_abandoned_before_the_loss`

## How it showed

With 60 s of skew, the justice was unknown after the restore, and no builder got it. **5c6418f6 passes this case.**

## Cause

An import was dated before a later arming, but only in two of its three stamps. An ended copy is compared by the third.

## Fix

No import is dated any more. The arming is [lifted](../forks.md) above it.

## Cost

See [the design](../forks.md#cost).
