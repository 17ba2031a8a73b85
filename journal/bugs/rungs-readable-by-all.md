# rungs-readable-by-all

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Cases:** `a_ladders_unshown_rungs_are_not_readable_by_other_users`, `higher_rungs_are_not_readable_by_other_users`
- **Tests:** none

## Known issue

Any user of the machine can read and broadcast a ladder's top rung.
