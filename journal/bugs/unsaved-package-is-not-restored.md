# unsaved-package-is-not-restored

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

The store of displaced packages forgets some, against §3.10.
