# repeat-resets-a-lone-builders-limit

- **State:** open
- **Rank:** 1
- **Kind:** security
- **Cases:** `repeating_a_ladder_gives_a_lone_builder_nothing`
- **Tests:** none

## Known issue

Three repeats give it the whole ladder.
