# backup-from-before-the-upgrade-revives-a-fired-ladder

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of backups and restores
- **Cases:** `backup_from_before_the_upgrade_revives_no_ended_ladder`
- **Tests:** `backup_from_before_the_upgrade_revives_no_ended_ladder`

## How it showed

A ladder is armed under 5c6418f6 and backed up. After the upgrade it fires, and is abandoned. An unrelated record is then damaged, and the backup is restored. The ladder is back, and pays its top rung of 512,000 sat.

## Cause

That release's rows have no stamps, so a restore [dates each after its related records](unstamped-backup-outranks-a-later-one.md), the abandonment too.

## Fix

Such a row is not taken if the record that it became is here, live or ended. That covers a bump as well, which a tombstone at each abandonment would not. If the old release has fired it, this holds only once its parents have confirmed, since until then a wallet could have armed it again.

## Cost

One look in the index for each such row. A ladder that 5c6418f6 fired, and whose parent is still unconfirmed, can come back.
