# tombstones-use-up-the-reserve

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of the fixes to armed and saved records
- **Cases:** `unwatching_gives_room_back_on_a_full_disk`
- **Tests:** `a_full_disk_gets_the_room_of_a_watch_back_and_keeps_the_tombstone_of_a_channel`, `unwatching_gives_room_back_on_a_full_disk`

## How it showed

A new lone node watches 200,000 outputs, and its disk fills. It unwatches 46,000 of them, which takes its reserve from 6,400 to 1,536 KiB. Every later try gets -20, and a new package still gets `storage-failed` 150 blocks later. In the case, whose store and reserve are larger, 79,000 stay watched. The manual says that the reserve lets a node delete records on a full disk.

The [stamped rows](../stamped-rows.md) caused this. 5c6418f6 unwatches them all, gives the room back, and saves packages again.

## Cause

Each removal wrote a tombstone as large as the watch, so the live bytes did not shrink. Since the write also had a deletion, the store lent it all the room that the log needs to compact its files.

## Fix

From a write that lacks room until the next that has enough, a lone node deletes a watch without a tombstone, as 5c6418f6 did. Armed records always get theirs.

Compacting the log between removals was rejected by reasoning. It would copy the whole log about 30 times, and still give no room back.

## Cost

Merging an older backup brings back an output that was unwatched on a full disk. Its spend is then reported, but nothing is sent.

A group's member still writes every tombstone, since the log is the same for all. So unwatching gives a member's full disk no room back. That was not tested.
