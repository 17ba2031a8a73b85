# rewrite-drops-confirmed-ancestors

- **State:** fixed
- **Rank:** 2
- **Kind:** lost data
- **Found by:** the independent review of what the documents admit
- **Cases:** `record_that_was_mended_from_memory_keeps_its_ancestors`
- **Tests:** `a_record_that_is_mended_from_memory_keeps_its_confirmed_parent_however_old_that_is_by_then`, `an_older_parent_does_not_take_the_room_of_one_that_a_mended_record_had`, `a_record_that_cannot_be_read_during_a_reorganization_still_gets_its_undone_parent`, `a_backup_gives_its_ancestors_to_a_later_copy_that_lacks_them`

## How it showed

A child of a confirmed parent was damaged under a running node, which wrote it again from memory. A backup of it then went to a node that had missed the parent's undoing, and stayed `unknown` there.

## Cause

Only the disk has a record's confirmed ancestors, and the mended record was written with none. The same loss had two more ways:

- A record whose read failed during a reorganization was tried again later, when the node had let go of the undone blocks.
- An import whose copy at the node was as late or later was dropped whole. So no backup could give ancestors back to a mended record, or to one that its wallet had submitted again after a loss.

## Fix

A record loses no ancestor that the node can still get.

- A mended record takes its confirmed ancestors from the chain again. It does not know the height at which it was saved, so it takes those of any age, and the latest first if not all fit. Taking only the last six blocks would have passed the case, and lost the parent of every older record.
- The undone blocks are kept until each record that could not be read has been read, mended or given up.
- An import gives a later copy the ancestors that it lacks. The copy keeps its stamp and its terms.

Keeping confirmed ancestors in memory was ruled out, since a stranger could make that 32 KiB for each pooled record.

## Cost

By reasoning: mending reads the chain once for each record, and about twenty times if its ancestors do not fit. An import of a known record reads that once more. No format changes.

A pruned node cannot take an ancestor from a block that it has deleted. It is marked `incomplete` after any mending, and a restore now fills that gap.
