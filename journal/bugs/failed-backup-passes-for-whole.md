# failed-backup-passes-for-whole

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of backups on a damaged disk
- **Cases:** `restore_of_a_failed_backup_does_not_hide_the_whole_one`, `restore_of_a_backup_that_failed_on_a_sound_disk_loses_no_watch`
- **Tests:** `restore_of_a_failed_backup_does_not_hide_the_whole_one`

## How it showed

A justice is armed, and backed up to `FILE`. One bit of it flips on the disk. The next backup fails, and says that the other records are in `FILE.new`. The node restarts itself, is incomplete, and asks for a backup.

The operator restores the newer file, `FILE.new`. That exits 0, and makes the node complete. The restore of `FILE` then exits 0 with "Restored nothing: the node has had every record of this backup". The justice is -5, `/health` is 200, and the cheat goes unpunished. The next backup overwrites `FILE`, which was the only copy. With the two restores in the other order, the justice is armed.

It needs no damage. A backup also [fails beside an `unwatchoutpoints`](backup-fails-beside-a-removal.md). After a lost disk, the same two restores left none of 500 older watches, with `/health` at 200, and `listspends` missed a spend.

It breaks two promises: a restore after a loss takes everything, and a backup overwrites a file only if the node has had every record in it.

## Cause

`run` in `crates/ferro/src/packages/backup.rs` writes the closing count before it looks at `failures`, and the first line has the store's position and `complete` from before the read. So nothing in the draft says that records are missing. The restore notes that position as had, and calls `markcomplete`. `Origin::includes` then holds for every earlier backup.

## Fix

The closing count includes the records that could not be read. So the restore of a draft saves what it has, fails, and notes nothing.

## Cost

None. A draft that an earlier release has left still passes for whole.
