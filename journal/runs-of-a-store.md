# When one copy includes another

## The problem

A backup overwrote its file if the ids matched, and a restore was skipped if the node's position had passed the file's. Neither shows that one copy has all that the other has. [An old directory](bugs/old-directory-overwrites-its-later-backup.md) counts the same positions again, [a new log](bugs/second-restore-revives-what-has-ended.md) counts from nothing, and [a salvaged one](bugs/first-restore-shuts-out-the-rest.md) goes on counting without some records.

## Options

These were weighed by reading, and only the last was built.

| Option | Verdict |
|---|---|
| Compare positions for backups too | A busy old directory soon passes the backup. |
| Also keep the replaced file | The next backup replaces that one too. |
| Count losses | An old directory does not know that it has lost anything. |
| Compare the records | A record that the node lacks may have been lost, or may have ended. |
| **Name each run** | An old directory cannot have the names that were drawn after it was copied. |

## The rule

Each start draws a name. The file `runs` says how far the store includes each earlier run, and a backup's first line has the same list. One copy includes another if it has the same id, is complete, and has reached the other's position in the other's run. A loss empties the list, and a whole restore merges the backup's list into it.

A backup replaces only a file that it includes, and a restore skips only a file that the node includes.

## What is left

A group's copies, and those of 5c6418f6, have one unnamed run, so only their positions are compared. If all members are put back from old disks and then pass the backup's index, they overwrite it.
