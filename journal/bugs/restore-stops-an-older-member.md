# restore-stops-an-older-member

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** reading the fix for new ladders in a rolling upgrade
- **Cases:** `restored_ladder_stops_no_member_that_awaits_its_upgrade`, `restored_armed_ladder_stops_no_member_that_awaits_its_upgrade`
- **Tests:** `a_restore_to_a_group_keeps_the_goal`

## How it showed

A restore during a group's upgrade stopped each member that was still of f7429a71. No release had this.

A backup with one anchor's ladder, submitted or armed, went to an upgraded leader. The old member then stayed at entry 5 of 8. The cases need that release in `FERRO_LAST`, so CI does not run them.

## Cause

That release cannot read a goal or a coin's sightings. New calls were given neither while such a member was known, but an import was logged as it came. By reading, so were the records that a member brings from its time alone.

## Fix

`Context::fit_to_group` is the one rule. Every record passes it on its way into the log, and so does every armed row. A new record also passes it when it is made, since it may be parked and reach an old leader in a note.

Refusing the restore until the upgrade is over would keep the goals. But a restore brings back rescues that have deadlines, and must not wait for that.

## Cost

A ladder that is restored meanwhile has its rung as its goal, as at f7429a71, and keeps it. A member that has never been heard counts as upgraded, so an old one that is away throughout still stops when it returns, until it is upgraded.

## Later

A group now [upgrades in turn only from the release before](../group-level.md), so the code for such a member is gone. The cases run with d8508d99. Another store's backup is refused until the last member is upgraded, since an old leader would not hold its closes back.
