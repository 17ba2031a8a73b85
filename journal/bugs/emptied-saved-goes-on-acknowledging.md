# emptied-saved-goes-on-acknowledging

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a black-box check of the operator's tools
- **Cases:** none
- **Tests:** `a_node_whose_saved_files_are_deleted_acknowledges_nothing_until_it_is_restarted`, `nor_does_a_node_while_its_saved_files_are_moved_aside`

## How it showed

The files in `saved` were deleted, or replaced by a copy, while the node ran. It acknowledged 500 more packages and stayed healthy, and after a clean restart it knew none of them: 4 runs of 4. An operator who kills a node and then empties `saved` does that, since the unit starts it again in 2 s.

## Cause

The log writes through a file that it opened at its start, and that succeeds although the file has no name.

## Fix

Before each commit and after its sync, the log checks that its newest file's path still leads to it. At first it only counted the file's links, and a black-box check of that fix got round it by moving the directory aside. Otherwise every answer is `storage-failed` until a restart, and `/health` is 503 for a minute after each. The node still reads what it had saved, so the error says to take a backup before that restart.

## Cost

Four `stat` calls for each commit. A copy that is written into the same files is not noticed.
