# imports-keep-a-ladder-from-its-deadline

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Cases:** `imported_records_do_not_keep_a_ladder_from_its_deadline`
- **Tests:** none

## Known issue

After a refill and a restart, the top rung was 191 s late.
