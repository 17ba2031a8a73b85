# A backup of one moment

## The problem

A backup listed the records' ids, fetched them 4,000 at a time, and listed again for what had been bumped meanwhile. With 900,000 channels
and 11,000 bumps a second it [had not ended after 27 minutes](bugs/backup-chases-the-bumps.md). Each fetch walked the whole catalog, and each
pass had the bumps of the pass before.

## Options

| Way | Verdict |
|---|---|
| Scan, then add the changes made meanwhile | Not built. The file would need deletions, or a second pass over a gigabyte to drop the lines that had ended. |
| Hold back deletions while a backup runs | Not built. A member of a group says that an abandonment is applied once it is on disk, so a slow backup would turn abandonments into errors. |
| Copy each record when it is deleted | Not built. Its memory grows with the rate of bumps, and it needs a hook wherever a record ends. |
| **Copy the two indexes** | Chosen. The store is a log that overwrites nothing, and an open file outlives its deletion. A copy of its index and of the catalog's entries, taken in one turn of the main loop, is therefore a whole snapshot. Nothing on the path of a submission changes. |

Notes are read from the frozen disk, and not from memory. A backup is thus what a restart at that moment would have found.

Records that have ended are left out. They were there so that a restore could end stale copies, and they were the cause of the second pass, of the marks,
and of sorting in the restore. Abandonments stay. A restore skips the ended records of an older backup. [Some have since come back](bugs/later-backup-leaves-a-superseded-payment-live.md).

## Whose backup it is

The first line also has `store`: an id, a position, and whether the node was complete. A line of its own would have broken every reader that counts
the lines, and the last line is the one that a short file lacks and that a pipe gives too late.

"A restore into the same store adds nothing" would have lost data when a whole data directory is put back, since its id comes back with it. So the
restore goes ahead if the store's position is below the backup's. Once later writes have passed that position it cannot tell, and its message says to use `--merge`.
A position cannot guard a backup against being overwritten in the same way: a lone node's starts again when its `saved` is lost.

The snapshot is an option of `listpackages`, and not a method of its own, because a gateway already keeps a listing at the node that began it.

## Measured

`tests/outside/models/large_backup.py`, with 900,000 channels: a release build without a renewed profile, and the node, the command and three wallets on four cores of a busy machine.

| Where the files were | Bumps a second | Backup, s | Restore, s | Channels lost |
|---|--:|--:|--:|--:|
| Memory, at a load of 104 | 7,300 | 17 | 44 | 0 |
| Disk, at a load of 40 | 11,700 | 11 | 36 | 0 |

The file has 1.2 GB. The pause of the main loop while the snapshot is taken was not measured.

## A page was not one moment either

The check for linearizability found an empty listing for a channel that had a record throughout. A page chose its records in one turn and read them later, and dropped one that a bump
had ended in between. A small page now reads its records at once, and a larger one reads a frozen index. A walk over more than 8,192 records still takes several turns, so that needs `snapshot`.
