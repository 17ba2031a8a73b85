# later-backup-leaves-a-superseded-payment-live

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent test of backups and restores
- **Cases:** `later_backup_ends_a_payment_whose_bump_has_ended`
- **Tests:** `a_later_backup_ends_what_a_bump_had_although_that_has_ended_too`

## How it showed

A payment is saved, and the directory is copied. The wallet bumps the payment, abandons the bump, and a backup is taken. The copy is put back and given that backup. The payment is still live, and reaches the builder. 5c6418f6 has it too.

## Cause

A backup left out every ended record. So it had only the bump's abandonment, which does not name the payment.

## Fix

A backup has each superseded record, as an ended copy, unless it has a later record that pays more for the very same coins. That one ends all that the other did. Writing them all would put up to 256 in the backup for each loop of bumps.

## Cost

A backup has one more record for each bump that changes its coins, and for each abandoned chain of bumps, until blocks bury them. A snapshot copies the entries of all superseded records, and sorts once more off the main loop. None of this was measured.

The coins are compared by hashes of 32 bits, as when surplus records are forgotten. Among a million records, about one needed copy in ten thousand is left out by a collision.
