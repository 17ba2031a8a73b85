# emptied-source-counts-as-a-refill

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `members_that_lack_a_record_do_not_answer_in_the_place_of_its_hung_holder`

## How it showed

A gateway had listed what an empty node lacked. The source then came back with an empty disk too. The first node counted as refilled with no record, although a third had them all.

## Cause

As in [a backup](restart-empties-a-backup.md), records that were gone counted as ended. The source kept the trust that it had had before its restart.

## Fix

A copy counts only if the same run of the source is there at its end.

## Cost

One more comparison with a source that has restarted.
