# A store knows that it is incomplete

## The problem

Four cases against real nodes showed it. One flipped bit made the node exit, and strand 19 intact packages. A deleted `saved` went unremarked: `/health` was 200, and
acknowledged txids were -5. A salvage dropped an intact copy whose repeat was damaged. And a node went on acknowledging after a copy had been written over its files.

The [argument against starting](bugs/damaged-saved-store-ends-a-start.md) was that a node which went on would give wrong answers. That holds only if it does not know that it has lost something.

## Where the knowledge is kept

| Option | Result |
|---|---|
| A record in the store | It goes with the store, and cannot be written on a full disk. |
| An id in the store and another beside it | It finds a foreign store, but not an older copy of the same one. |
| That, and the log's position at each start and stop | It misses every write since the start, if the node was killed. |
| **A file beside the store, with the position after each commit** | It finds all of these. It is written in place and not synced, so it costs one `pwrite` for each commit. After a power cut it can be behind, but never ahead. |

The id stays when the store is lost. A restore can therefore tell this directory's backup from another's, and only the first clears the mark.
If the file itself is damaged, the node sets the mark, since the file may have held one. A wholly new directory cannot know that it had a past, and has only a new id to show for it.

## What a start does with damage

| It finds | It does |
|---|---|
| Bad bytes, a missing file or a bad sector | It sets the mark, copies what is intact, and renames the old files. |
| The same, with no room or on a read-only disk | It reads the intact records where they lie, and refuses to save. |
| A file that gives back no sector at all | It exits. The disk may only be away, and a salvage would set every record aside. `--salvage` overrules that. |
| A sound header of an unknown format | It exits, and changes nothing. |

## Which deletions a salvage believes

A repeat saves a new copy and deletes the old one, and the store cannot see what replaced what. So a salvage believes no deletion after the first damage. The node then works out
again which records have ended, as it already did for lost notes.

A narrower rule was considered: bring back only what was written before the damage. It would bring back an abandoned record without the later note that says so.

## A copy written over a running node

`cp` keeps each file's inode, so the check for moved files saw nothing. Before each commit the log now reads its last 64 bytes and its note back from the kernel's cache.
An idle store does so every five seconds, so `/health` tells of it unasked.

## What it costs

Each commit makes three more system calls, and no more syncs. That was not timed by itself.

A lone builder was killed and started by turns with a sound store and with one flipped bit, three times each. It was a build of the dev profile, on three shared cores.

| Seconds from the start | Sound | Damaged |
|---|---|---|
| 100 records: it answers | 0.07 to 0.11 | 0.09 to 0.12 |
| 300,000 records: it answers | 1.3 to 1.4 | 5.3 to 6.1 |
| 300,000 records: all are pooled | 5.2 to 5.9 | 8.8 to 10.4 |

## What is left

[A later page](salvage-without-an-operator.md) covers running nodes, unreadable files and stores of e160449.

- Nothing deletes the `.damaged` files.
- A watchtower's 900,000 records would take over ten seconds to salvage. The start reads the log three times, and then works out every ending before it offers anything.
- If a bump is lost and the note that it has ended its predecessor is not, neither is offered. The mark tells of that, and [reviving the predecessor could pay twice](bugs/lost-bump-leaves-nothing-offered.md).
