# group-undoes-its-stand-ins-calls

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the attempt to break the fixes of restores and groups
- **Cases:** `group_keeps_what_was_armed_at_its_stand_in`
- **Tests:** none

## Known issue

If a group merges the backup of another node, its own older calls outrank that node's newer ones. So a justice that was armed again there can be lost: arm it again after the merge.

## How it showed

A lone node stood in for a group. After its backup was merged, a justice that had been armed at it was gone. 063c7cb4 kept it.

## Cause

In a group [every wallet's call is later than any import](../forks.md), and two stores have no common order but their clocks'. No cure has been tried.
