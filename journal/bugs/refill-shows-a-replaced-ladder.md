# refill-shows-a-replaced-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a tester of the operator's tools
- **Cases:** none
- **Tests:** `an_ended_ladder_is_moved_after_the_abandoned_bump_that_ended_it`

## How it showed

A wallet replaced a ladder by a package, and later abandoned that. Ten blocks on, a node was refilled or restored from a fresh backup. It sent the ladder's top rung of 900,000 sat, which nobody had seen, and that confirmed.

## Cause

No export says that a record is superseded, so a bump must arrive before what it has ended. The ended records were listed newest first, but then read 4,000 at a time in the node's own order, which is dearest first. A gateway also copied several such parts at once. The ladder was live until its bump came, and climbed.

## Fix

Ended records are read in just the listed order, and a gateway copies them one part at a time. A restore sorts them itself, so older backups are safe too.

An export that says "superseded" was turned down. A backup can hold a package that was bumped while it was taken, without the bump, and a restore would then have neither.

## Cost

A refill copies ended records with one fetch at a time, and reads some pages of large ones twice. A restore reads their lines twice. One that reads a pipe keeps the file's order, which is right only for a backup of this version.
