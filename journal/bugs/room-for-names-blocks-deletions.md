# room-for-names-blocks-deletions

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** a model review of the fixes
- **Cases:** none
- **Tests:** `a_reserve_that_was_never_whole_is_all_there_for_deletions`

## How it showed

On a model disk, a store with no reserve was opened with 256 KiB free. The first submission failed and set that room aside, and then no record could be deleted. So [the disk could not free itself](full-disk-cannot-free-itself.md).
An upgrade on a disk that is nearly full would do the same, with several megabytes for a large store.

## Cause

[Names have a part of the reserve](many-climbs-drain-the-reserve.md) that the log cannot take. A reserve that was smaller than that part was all theirs, even with no ladder in the store.

## Fix

That part is kept from the log only once the reserve has been whole in this run, or a ladder has climbed. After that, deletions have only the log's part, as that fix intends.

## Cost

If the node starts with less than a whole reserve, deletions that come before the first climb can use the room for names.
