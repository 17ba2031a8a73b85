# restart-empties-a-backup

- **State:** fixed
- **Rank:** 2
- **Kind:** lost data
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_backup_fails_if_its_node_comes_back_empty_half_way`

## How it showed

A node came back with an empty disk between two calls of `ferro packages backup`. The command succeeded with no records, and replaced the earlier backup.

## Cause

A record that was listed and is then gone counts as ended. The -28 of a starting node had mostly stopped such a backup, until backups [learned to wait](a-stall-ends-a-backup.md).

## Fix

A backup asks which run of the node answers, before and after. If that has changed, it fails and leaves the earlier one alone.

## Cost

Two more calls. A backup also fails if the node came back with its own disk. A node of 33d1d67 does not name its run, and is not checked.
