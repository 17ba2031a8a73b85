# overlapping-backups-destroy-the-backup

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a black-box check of the operator's tools
- **Cases:** none
- **Tests:** `a_backup_does_not_put_the_draft_of_another_in_place`, `a_backup_opens_up_no_file_that_its_lock_leads_to`

## How it showed

A second backup to the same file started while the first ran, and was then interrupted. The first reported 40,000 records. The file had half of them or fewer, and the earlier backup was gone.

## Cause

Each backup removed any draft that it found, made its own under that name, and in the end renamed whatever had the name.

## Fix

A backup locks `FILE.lock` before it touches the draft, and fails if another holds that lock. Any user may read it: a black-box check of the fix found that a private one, left by root, stopped the backups of the node's user. The next found that setting its mode followed a link, so only a new one gets that.

## Cost

The empty lock file stays beside the backup. Whoever can enter that directory can hold it, and so make backups fail.
