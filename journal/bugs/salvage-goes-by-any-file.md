# salvage-goes-by-any-file

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a tester of the fix for salvage-locks-the-node-out
- **Cases:** none
- **Tests:** `a_stray_file_is_not_taken_for_the_store`

## How it showed

An operator copied a damaged segment aside as root. `--salvage` then refused the node's user and asked for root, whose salvage [locked the node out](salvage-locks-the-node-out.md).

## Cause

It took the first file in the directory for the store.

## Fix

It goes by a file whose name ends in `.segment`.

## Cost

None.
