# full-disk-cannot-free-itself

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Cases:** `full_disk_is_freed_by_keep_bytes`, `full_disk_of_ended_records_comes_back`, `keep_bytes_is_ignored_while_catching_up_from_a_stale_tip`
- **Tests:** none

## Known issue

Pruning and ending records need room first. Catching up ignores the limit.
