# stray-file-stops-the-electrum-server

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent attempt to break the fixes of delivery
- **Cases:** none
- **Tests:** `nothing_that_is_out_of_place_in_the_index_keeps_the_server_from_starting`

## How it showed

With a file such as `.DS_Store` in `electrum-index/keyspaces`, the server exited with "the index's disk failed: Not a directory". 5c6418f6 starts.

## Cause

The check of 96dc175e took every entry there for a keyspace, and "not a directory" for a failed disk.

## Fix

It passes over such a file. Anywhere else, a file in the place of a directory or a directory in the place of a file counts as damage, so the index is built again.

## Cost

None.
