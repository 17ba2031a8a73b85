# upgrade-on-a-full-disk-keeps-the-old-format

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of backups and restores
- **Cases:** `format_is_raised_before_new_rows_are_acknowledged`
- **Tests:** `format_is_raised_before_new_rows_are_acknowledged`

## How it showed

The first start after an upgrade cannot write. Room is made, and a record is armed. `format` still says `ferro data 1`, so 5c6418f6 takes the directory for a damaged one of its own. Nothing was seen to be lost.

## Cause

The node tried to write that file only at its start.

## Fix

If it cannot replace the file, it changes it in place, which needs no room. If that fails too, it tries again with each write of saved records, before the reply.

## Cost

None once the file is written. A kill between the first such write and its reply leaves the old format until the next start.
