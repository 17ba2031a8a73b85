# records-grow-in-a-reorganization

- **State:** open
- **Rank:** 1
- **Kind:** lost data, crash or hang, security
- **Cases:** `small_records_do_not_take_gigabytes_in_a_reorganization`, `record_that_grew_in_a_reorganization_can_be_imported`
- **Tests:** none

## Known issue

60 small records take 3.8 GB, pass the quota, and cannot be restored.
