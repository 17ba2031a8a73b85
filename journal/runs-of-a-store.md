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

## Groups

At first a group had one unnamed run, so [one that had lost commits overwrote its backup](bugs/group-that-lost-commits-overwrites-its-backup.md). These were weighed by reading:

| Name | Verdict |
|---|---|
| The term | Old disks count terms again too. |
| The era | It changes at a `resumegroup`, but not when all disks are old. |
| Each member's own run | The next leader would not know it, and would refuse to replace a sound backup. |
| **The leader's run, in an entry** | Every member has the same list. |

The entry has no data, so the saved records never see it, and the list is kept with the log's header. A run ends at the last entry of its own term. Ending it just before the next name would count an election's empty entry as the lost one that had its index.

A snapshot skips those entries. So each repeats the whole list, and a leader logs another whenever it begins a snapshot. If a member leads before it has that, its list says that runs are forgotten, and a restore of an older backup asks for `--merge`.

## What is left

Copies of 5c6418f6 have one unnamed run, so only their positions are compared. A group remembers the last 128 processes that have led it.
