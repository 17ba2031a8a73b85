# member-that-missed-the-upgrade-stops

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** a model's test of d8508d99, on groups
- **Cases:** `a_member_that_missed_the_upgrade_goes_on_when_it_returns`
- **Tests:** `the_level_rises_with_the_last_upgrade_and_no_member_counts_as_upgraded_for_being_away`, `a_member_that_was_upgraded_and_has_gone_back_keeps_the_level_down`

## How it showed

A member of f7429a71 is down while the other two are upgraded. A wallet saves one package with a label. When the member returns it stops at that entry (6 of 7), until it is upgraded. It breaks the promise on upgrades.

## Cause

A member that had not been heard in this run counted as upgraded.

## Fix

The group has [one level](../group-level.md), which rises only when all members are heard to read the next.

## Cost

This holds from d8508d99 on, so the case needs that program as `FERRO_LAST`. The code for members of f7429a71 is deleted: one still stops at the first entry that it cannot read, and such a group must be upgraded all at once.
