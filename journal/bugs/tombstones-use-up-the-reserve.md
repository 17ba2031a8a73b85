# tombstones-use-up-the-reserve

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of the fixes to armed and saved records
- **Cases:** `unwatching_gives_room_back_on_a_full_disk`
- **Tests:** none

## Known issue

On a full disk, unwatching many outputs uses up the reserve for deletions, gives no room back, and then fails.

## Conditions

A new lone node watches 200,000 outputs, and its disk fills. It unwatches 46,000 of them, which takes its reserve from 6,400 to 1,536 KiB. Every later try gets -20, and a new package still gets `storage-failed` 150 blocks later. In the case, whose store and reserve are larger, 79,000 stay watched. The manual says that the reserve lets a node delete records on a full disk.

The [stamped rows](../stamped-rows.md) caused this. 5c6418f6 unwatches them all, gives the room back, and saves packages again.

## Cause

Each removal writes a tombstone as large as the watch (`remove` in `crates/saved/src/watch/draft.rs`), so the live bytes do not shrink. Since the write also has a deletion, `commit_group` (`crates/store/src/saved/mod.rs`) lends it all the room for deletions, which the log also needs to compact its files.

## Cure

Lend a write that adds as much as it deletes only what leaves room to compact, and compact before refusing it. Make tombstones smaller than the rows that they end, or count them in the reserve's size. This was not tried.
