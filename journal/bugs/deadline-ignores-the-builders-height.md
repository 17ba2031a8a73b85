# deadline-ignores-the-builders-height

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** the independent review of the design
- **Cases:** `deadline_goes_by_the_height_that_the_builders_have_signed`
- **Tests:** none

## Known issue

A node that lacks blocks, and hears the builders, misses a deadline.
