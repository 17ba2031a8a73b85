# backup-without-an-id-passes-for-the-nodes-own

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of backups
- **Cases:** `backup_with_a_damaged_first_line_is_not_overwritten`, `old_backup_of_another_node_is_not_overwritten`, `old_backup_of_another_node_does_not_complete`
- **Tests:** `backup_with_a_damaged_first_line_is_not_overwritten`

## How it showed

A backup of 50 records had one damaged byte in its first line. Another node, with one record, overwrote it. Backups of 070efa2, which name no store, fared the same, and cleared any node's mark.

## Cause

A file without an id was taken for the node's own if the node had any record, or was incomplete.

## Fix

[A copy replaces another only if it includes it](../runs-of-a-store.md). A file that names no store is included in none, so it is never overwritten. An incomplete node still takes its records, and stays marked.

## Cost

A backup of 070efa2 or earlier must be moved aside, and its restore must be followed by `markcomplete`.
