# refill-shows-a-replaced-ladder

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a black-box check of the operator's tools
- **Cases:** none
- **Tests:** `a_replaced_ladder_stays_ended_if_it_is_moved_and_its_bump_is_not`, `a_backup_restores_the_same_records_in_any_order_and_mixed_with_older_ones`

## How it showed

A wallet replaced a ladder by a package, and later abandoned that. Ten blocks on, a node was refilled or restored from a fresh backup. It sent the ladder's top rung of 900,000 sat, which nobody had seen, and that confirmed.

## Cause

No export says that a record is superseded, so a bump must arrive before what it has ended. The ended records were listed newest first, but then read 4,000 at a time in the node's own order, which is dearest first. A gateway also copied several such parts at once. The ladder was live until its bump came, and climbed.

## Fix

Ended records are read in just the listed order, and a gateway copies them one part at a time. A restore sorts them itself, so older backups are safe too.

Order alone was not enough. A black-box check of that fix had top rungs confirm when the bump's import failed, and when a gateway listed a ladder without its bump during a restore.
So a record that was listed as ended is now fetched with a mark, and a node where nothing ends it does not take it. At first the node saved it as superseded. Another black-box check lost an acknowledged package that way: its bump was on one disk, which died, and the live copy could not undo the mark.
A record that was open in the listing gets none, and a backup lists once more, so that it has the bump of each marked record.

## Cost

A refill copies ended records with one fetch at a time, and reads some pages of large ones twice. A restore reads their lines twice, and a backup that has any lists twice. `listpackages` has the option `endings`. A record that was left out is offered again after ten minutes, and the nodes' digests differ until then. One that repeats or ends another there is still taken, and is live until its bump comes. Older nodes neither give nor heed the mark, so they and their backups have only the order, and a restore from a pipe has only the file's.
