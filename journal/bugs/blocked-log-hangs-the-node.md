# blocked-log-hangs-the-node

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang
- **Cases:** `log_that_nobody_reads_does_not_stop_the_node`, `sighup_does_not_leave_a_node_down`
- **Tests:** none

## Known issue

Not even SIGTERM ends it. SIGHUP ends it, and the unit leaves it down.
