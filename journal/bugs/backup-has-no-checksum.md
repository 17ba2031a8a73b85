# backup-has-no-checksum

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Cases:** `restore_notices_a_damaged_backup`
- **Tests:** none

## Known issue

A damaged record is restored as saved, and can never confirm.
