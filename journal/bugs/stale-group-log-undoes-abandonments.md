# stale-group-log-undoes-abandonments

- **State:** fixed
- **Rank:** 2
- **Kind:** lost data
- **Found by:** the independent test of backups
- **Cases:** `member_that_ran_alone_keeps_what_it_acknowledged`, `regrouping_revives_nothing`, `member_that_ran_alone_revives_nothing`, `leaving_and_forming_a_group_revives_nothing`
- **Tests:** `member_that_ran_alone_keeps_what_it_acknowledged`, `regrouping_revives_nothing`, `member_that_ran_alone_revives_nothing`, `leaving_and_forming_a_group_revives_nothing`

## How it showed

A member was started without `[group]`. It was healthy, denied a package that its group had acknowledged meanwhile, and acknowledged `abandonpackage` and `abandonarmed`. With `[group]` again, both records were back at all three members. When all three had run alone, an abandoned ladder paid its top rung of 900,000 sat.

## Cause

A lone start made the group's records the node's own, and forgot how far it had applied the log. The log stayed, at this member and at the others. A member's own records count as older than the whole log, so that undid what the node had acknowledged alone.

## Fix

One directory belongs to one history. A member's directory does not start without `[group]`, and the error names the documented way to leave. A directory is a member's if it has applied an entry or has taken part in the log. A node whose group never formed can still go back to running alone.

A directory that 5c6418f6 has already run alone still starts, and its old `group/` is then deleted.

Merging the two histories was rejected by reasoning. A member that runs alone would still deny its group's later records, and pay for ladders that the group has ended.

Two of the cases took a lone start for granted. They now accept a refusal that names `[group]`, and then check that it has cost no record.

## Cost

An operator who removes `[group]` gets a node that does not start. A directory that ran alone under 5c6418f6 must still not rejoin its old group, since the other members have that log too. Empty it first.
