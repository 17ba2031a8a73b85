# rung-is-lost-on-a-sound-disk

- **State:** open
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of storage and monitors
- **Cases:** `rung_that_the_builder_has_outlasts_a_kill`
- **Tests:** none

## Known issue

A node that is killed between a ladder's climb and its write comes back on the lower rung.
