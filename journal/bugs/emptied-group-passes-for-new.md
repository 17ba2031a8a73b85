# emptied-group-passes-for-new

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `a_group_whose_directories_are_all_emptied_knows_of_its_loss`
- **Tests:** none

## Known issue

A group whose data directories are all emptied says that it is healthy, and denies what it had saved.

## How it showed

All three members come back with empty data directories, as after a wrong mount or the manual's own recovery. The files beside their keys are intact. The gateway's `/health` is 200 with no warning, and an acknowledged payment is -5. A lone node in the same state is 503 and answers -28. It breaks "a group answers as one node with one disk would", and the promise on incomplete stores. No document tells of it.

## Cause

A member deletes its `had-records` (daemon/src/start.rs), "since it asks the others", and here none knows. That is by reading. Keep a witness that the key's group has had entries, and let a group that begins an empty log with such a member be incomplete. f7429a71 does it too.

## Left to try

No cure has been built. The idea under Cause is untried.
