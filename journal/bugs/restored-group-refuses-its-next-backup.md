# restored-group-refuses-its-next-backup

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of backups and restores
- **Cases:** `restored_group_includes_its_backup`
- **Tests:** `restored_group_includes_its_backup`

## How it showed

A group on old disks is given its later backup of 200 armed records. A second restore imports them all again, and the next backup refuses to overwrite the file. 5c6418f6 wrote that backup.

## Cause

A member claimed no run beyond the index that it had applied, since it notes committed entries earlier. But a restore takes fewer entries than the calls did, so the restored run lay beyond that index.

## Fix

A run that reaches beyond the log counts in full, once the member has applied the entry that noted its restore.

## Cost

None, by reasoning.
