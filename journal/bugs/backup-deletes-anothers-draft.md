# backup-deletes-anothers-draft

- **State:** fixed
- **Rank:** 3
- **Kind:** lost data
- **Found by:** a reading of the code
- **Cases:** `backup_keeps_the_draft_of_another_node`
- **Tests:** `backup_keeps_the_draft_of_another_node`

## How it showed

A backup to `FILE` deleted `FILE.new`, although that held another node's records.

## Cause

Every draft was taken for a stale one of the same node.

## Fix

A draft that the node is not known to include is moved to `FILE.new.1`, or the next free number.

## Cost

Such files stay until somebody deletes them.
