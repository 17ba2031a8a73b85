# one-honest-link-is-too-slow-at-full-size

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Cases:** none
- **Tests:** none

## Known issue

Expected, if the attacker also cuts every courier. Never run.
