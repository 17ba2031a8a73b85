# invalidation-is-forgotten

- **State:** open
- **Rank:** 2
- **Kind:** lost data
- **Cases:** `invalidation_acknowledged_on_a_full_disk_is_lost`, `invalidateblock_that_succeeded_outlasts_a_restart`, `invalidateblock_outlasts_damage_to_the_chain`
- **Tests:** none

## Known issue

`invalidateblock` does not outlast a full disk or a start-over.
