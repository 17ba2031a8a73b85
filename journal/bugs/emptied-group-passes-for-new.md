# emptied-group-passes-for-new

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `a_group_whose_directories_are_all_emptied_knows_of_its_loss`
- **Tests:** `a_group_notices_only_what_all_its_members_have_lost`

## How it showed

All three members come back with empty data directories, as after a wrong mount or the manual's own recovery. The files beside their keys are intact. The gateway's `/health` is 200 with no warning, and an acknowledged payment is -5. A lone node in the same state is 503 and answers -28. It breaks "a group answers as one node with one disk would", and the promise on incomplete stores. No document tells of it.

## Cause

A member deleted its `had-records`, since it asks the others. Here none of them knew.

## Fix

[The witness](../witness.md) of a member names its group. A member that catches up with another group marks itself incomplete, and so does not let the new log count as complete.

## Cost

After a recovery, each member needs `markcomplete`.
