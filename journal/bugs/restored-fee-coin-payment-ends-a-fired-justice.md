# restored-fee-coin-payment-ends-a-fired-justice

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent attempt to break the fixes of restores
- **Cases:** `restore_keeps_a_justice_that_the_disk_and_the_backup_both_have_live`, `restore_keeps_a_justice_that_has_fired_since_the_loss`
- **Tests:** none

## Known issue

If the clock was fast before a loss, a restored payment from a justice's fee coin can end that justice once an old disk has fired it. Submit it again.

## How it showed

With 60 s of skew, the justice was unknown after the restore, even where both the disk and the backup had it live. **5c6418f6 passes the second case.**

## Cause

By reading, `calls/import.rs` compares the firing's stamp with the payment's, and places the firing before [the fork](../forks.md) because its arming was. Counting a firing after the fork as later than each import that may not end an armed record may cure it. That has not been tried.
