# no-start-without-writing

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang, broken promise
- **Cases:** `full_disk_at_a_restart_does_not_stop_rebroadcasts`, `a_node_that_cannot_write_still_offers_what_it_saved`
- **Tests:** none

## Known issue

On a full or read-only disk it exits, and rebroadcasts nothing.
