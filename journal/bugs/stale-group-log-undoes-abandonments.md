# stale-group-log-undoes-abandonments

- **State:** open
- **Rank:** 2
- **Kind:** lost data
- **Found by:** the independent test of backups
- **Cases:** `member_that_ran_alone_keeps_what_it_acknowledged`, `regrouping_revives_nothing`
- **Tests:** none

## Known issue

If you remove `[group]` from a member and later put it back, what it abandoned meanwhile is offered again.

## How it showed

- **Steps:** Start one member without `[group]`. It is healthy, and acknowledges `abandonpackage` and `abandonarmed`. Give it `[group]` again. Expected: both stay ended. Got: `pooled` and `armed` at all three. What it saved while alone is kept. If all three run alone, and each acknowledges the abandonment of a ladder, the ladder still comes back. It climbs, and the builder gets its top rung of 900,000 sat. With `group/` deleted before the regrouping, nothing comes back.
