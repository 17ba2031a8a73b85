# restore-takes-a-watchtower-for-empty

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of backups
- **Cases:** `restore_into_a_tower_needs_merge`
- **Tests:** `restore_into_a_tower_needs_merge`

## How it showed

A backup was restored to a new watchtower, which then abandoned one armed record. A second restore, without `--merge`, armed it again.

## Cause

The command counted the node's records by a plain listing, which leaves out armed records and watches.

## Fix

A node is empty only if a backup of it would be, which counts armed records and watches.

## Cost

A restore into a node with no packages takes one snapshot.
