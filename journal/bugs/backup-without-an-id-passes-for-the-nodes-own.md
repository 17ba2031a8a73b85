# backup-without-an-id-passes-for-the-nodes-own

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of backups
- **Cases:** `backup_with_a_damaged_first_line_is_not_overwritten`, `old_backup_of_another_node_is_not_overwritten`, `old_backup_of_another_node_does_not_complete`
- **Tests:** none

## Known issue

Another node's backup is overwritten, or clears the mark.

## How it showed

- **Steps:** Back up a node with 50 records, and damage the file's first byte. Back up another node, which has one record, to that file. Expected: a refusal, as for an intact file. Got: "Wrote 1 records", and 49 intact records are gone.
