# slow-disk-or-stacked-faults-are-late

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

18.7 s and 13.2 s.
