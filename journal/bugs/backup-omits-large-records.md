# backup-omits-large-records

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the model review of 33d1d67
- **Cases:** `backup_has_every_record_when_they_are_large`, `restore_takes_what_backup_wrote_when_records_are_large`, `a_backup_has_every_record`, `a_backup_of_large_records_can_be_restored`
- **Tests:** `a_backup_of_large_records_has_them_all_and_restores_them`

## How it showed

A backup of 500 large records wrote 418 and reported success. Its restore broke the connection and saved none.

## Cause

A page of a listing ends at 16 MiB, and the backup took each page for whole. The restore cut its batches by count alone, so one could exceed what a request may hold.

## Fix

Backups, restores and refills share one way of moving records. It asks again for what a page left out, until the node's own count says that nothing remains, and it cuts batches by bytes.
A record that cannot be read or saved is counted, the others go on, and the command fails at the end.

## Cost

`ferro packages` needs a node of this version. It still restores older backups.
