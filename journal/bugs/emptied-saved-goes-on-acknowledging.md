# emptied-saved-goes-on-acknowledging

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a tester of the operator's tools
- **Cases:** none
- **Tests:** `a_node_whose_saved_files_are_deleted_acknowledges_nothing_until_it_is_restarted`

## How it showed

The files in `saved` were deleted, or replaced by a copy, while the node ran. It acknowledged 500 more packages and stayed healthy, and after a clean restart it knew none of them: 4 runs of 4. An operator who kills a node and then empties `saved` does that, since the unit starts it again in 2 s.

## Cause

The log writes through a file that it opened at its start, and that succeeds although the file has no name.

## Fix

Before each commit and after its sync, the log checks that its newest file still has a name. Otherwise the answer is `storage-failed`, and `/health` is 503, until a restart.

## Cost

Two `fstat` calls for each commit. A directory that is only renamed is not noticed, and keeps all that is written to it. Nor is a copy that is written over the same files.
