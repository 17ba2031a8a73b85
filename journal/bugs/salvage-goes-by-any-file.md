# salvage-goes-by-any-file

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a black-box check of the fix for salvage-locks-the-node-out
- **Cases:** none
- **Tests:** `a_stray_file_is_not_taken_for_the_store`, `a_salvage_mends_a_store_that_has_lost_its_only_segment`

## How it showed

An operator copied a damaged segment aside as root. `--salvage` then refused the node's user and asked for root, whose salvage [locked the node out](salvage-locks-the-node-out.md).

## Cause

It took the first file in the directory for the store.

## Fix

It goes by a file whose name ends in `.segment`.

A black-box check of that found that a store which had lost its only segment could then neither start nor be salvaged. The store's other files count too.

## Cost

None.
