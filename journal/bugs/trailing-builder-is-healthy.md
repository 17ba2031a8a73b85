# trailing-builder-is-healthy

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent review of the design
- **Cases:** `builder_that_trails_the_others_says_so`
- **Tests:** none

## Known issue

A builder that is many blocks behind the others reports that it is healthy.
