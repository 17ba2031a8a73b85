# group-log-on-its-own-disk-is-never-made

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** the independent test of the fixes of a member's start
- **Cases:** `member_joins_with_an_empty_disk_for_its_group_log`
- **Tests:** `member_joins_with_an_empty_disk_for_its_group_log`

## How it showed

A member whose `group/` was an empty mount point never caught up. If it was a link, the link was replaced by a directory.

## Cause

The fix of [bad-sector-in-the-group-log-stops-a-member](bad-sector-in-the-group-log-stops-a-member.md) deleted the directory before it made a new log.

## Fix

Only the files in it are deleted.

## Cost

None.
