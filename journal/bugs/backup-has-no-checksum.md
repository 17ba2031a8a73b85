# backup-has-no-checksum

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the model review of 33d1d67
- **Cases:** `restore_notices_a_damaged_backup`
- **Tests:** `an_export_with_any_bit_changed_is_refused`, `a_restore_names_a_damaged_record_and_saves_the_others`, `version_5_is_read_from_a_backup_and_from_a_disk`

## How it showed

With one digit of a signature changed, a restore succeeded, and the package could never be pooled.

## Cause

Nothing protected a record between the disk that it left and the disk that it reached.

## Fix

An export ends in eight bytes of its SHA-256, and the node that imports it checks them. That covers refills too. A restore saves the sound records and then fails.

## Cost

Eight bytes for each exported record. Backups that were written before have no checksum, and are restored unchecked.
