# old-data-directory-passes-for-complete

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `an_old_copy_of_the_data_directory_is_noticed`, `old_copies_of_every_members_directory_are_noticed`
- **Tests:** `a_lone_node_notices_each_old_copy_of_its_directory_whatever_its_position`, `a_group_notices_only_what_all_its_members_have_lost`, `starts_that_cannot_be_written_down_accuse_nothing`, `an_old_copy_of_the_data_directory_is_noticed`

## How it showed

The whole data directory is put back from an earlier copy, and the files beside the key stay. `/health` is 200, an acknowledged payment is -5 and is never offered, and a revoked state fires and confirms. With only `saved/` put back, the node is 503 and holds its slots. A group does the same if all three directories are put back. It breaks "a damaged, missing or swapped store… is incomplete", and the promise on saved packages. limits.md lists it among what "no change to ferro could remove".

## Cause

The position that shows an old store was only in `data/store`, and went back with it.

## Fix

[A witness beside the key](../witness.md) has the store's or the group's id, run and position. A directory or a log that lacks those is incomplete, and holds its closes.

## Cost

One more file, and one unsynced write of 41 bytes for each write of the store. A directory that is put back needs `markcomplete`, in a group at each member.
