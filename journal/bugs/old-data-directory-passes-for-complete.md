# old-data-directory-passes-for-complete

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `an_old_copy_of_the_data_directory_is_noticed`, `old_copies_of_every_members_directory_are_noticed`
- **Tests:** none

## Known issue

An old copy of the whole data directory passes for complete, and fires its old states.

## How it showed

The whole data directory is put back from an earlier copy, and the files beside the key stay. `/health` is 200, an acknowledged payment is -5 and is never offered, and a revoked state fires and confirms. With only `saved/` put back, the node is 503 and holds its slots. A group does the same if all three directories are put back. It breaks "a damaged, missing or swapped store… is incomplete", and the promise on saved packages. limits.md lists it among what "no change to ferro could remove".

## Cause

The position that shows an old store is in `data/store`, and goes back with it (daemon/src/storage/identity.rs). `KEY.NETWORK.ceiling` is written before every acknowledgement and is above the store's highest stamp, but is only used to raise stamps. That is by reading. Put the log's position beside the key too, and mark the store if it is below that.

## Left to try

No cure has been built. The idea under Cause is untried.
