# group-without-logs-gets-no-leader

- **State:** fixed
- **Rank:** 2
- **Kind:** crash or hang
- **Found by:** a model review of 063c7cb4
- **Cases:** `group_that_has_lost_every_log_gets_a_leader`
- **Tests:** `a_group_that_has_lost_every_log_goes_on_from_the_member_with_the_most`

## Cause

No member is whole while its records are ahead of its log, and `resumegroup` was refused once all had answered. 5c6418f6 does the same.

## Fix

`resumegroup` begins a log at the member that has applied most, which refills the others. Every member's status names that one. The lost logs may have had commits that nobody had applied, so the witnesses accuse the new log: closes are held, and it takes `markcomplete`.

To have every member hand all its records in, as when a group is formed, would be slower and would let a lagging one bring back what the others have forgotten. That was weighed by reading.

## Cost

The group usually gets a new id, so its old backups count as another store's.
