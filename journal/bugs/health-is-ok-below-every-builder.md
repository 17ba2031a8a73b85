# health-is-ok-below-every-builder

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the independent review of what the documents admit
- **Cases:** `health_is_ok_below_every_builder`
- **Tests:** none

## Known issue

After `invalidateblock` at one node alone, its `/health` stays `ok` although it is behind every builder.
