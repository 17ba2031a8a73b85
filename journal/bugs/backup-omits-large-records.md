# backup-omits-large-records

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Cases:** `backup_has_every_record_when_they_are_large`, `restore_takes_what_backup_wrote_when_records_are_large`, `a_backup_has_every_record`, `a_backup_of_large_records_can_be_restored`
- **Tests:** none

## Known issue

It reports success without them, and a relay cannot restore the rest.
