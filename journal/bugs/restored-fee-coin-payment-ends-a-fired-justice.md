# restored-fee-coin-payment-ends-a-fired-justice

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent attempt to break the fixes of restores
- **Cases:** `restore_keeps_a_justice_that_the_disk_and_the_backup_both_have_live`, `restore_keeps_a_justice_that_has_fired_since_the_loss`
- **Tests:** `restores_leave_what_one_node_would_hold`, `restore_keeps_a_justice_that_the_disk_and_the_backup_both_have_live`, `restore_keeps_a_justice_that_has_fired_since_the_loss`

## How it showed

With 60 s of skew, the justice was unknown after the restore, even where both the disk and the backup had it live. **5c6418f6 passes the second case.**

## Cause

A fired record counted as being from before the fork if its arming was. So the payment seemed to follow the firing, and superseded it.

## Fix

A firing has its own place. Its stamp is [lifted](../forks.md) above the import, and the arming's stays, so a real bump still ends it.

## Cost

See [the design](../forks.md#cost).
