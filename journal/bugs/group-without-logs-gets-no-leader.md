# group-without-logs-gets-no-leader

- **State:** open
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** a model review of 063c7cb4
- **Cases:** `group_that_has_lost_every_log_gets_a_leader`
- **Tests:** none

## Known issue

If every member of a group loses its `group/` folder, no leader comes and `resumegroup` is refused. The records are still on every disk.

## Cause

No member is whole while its records are ahead of its log, and `resumegroup` is refused once all have answered. 5c6418f6 does the same.

No cure has been tried. `resumegroup` could begin a log at the member that has applied most, and refill the others.
