# recalled-file-revives-a-disarmed-record

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent test of the fixes for backups
- **Cases:** `unread_file_that_returns_after_a_restore_revives_nothing`
- **Tests:** `unread_file_that_returns_after_a_restore_revives_nothing`

## How it showed

- **Steps:** A start sets a file aside as `.unread`. Restore a backup, so that the node is complete. Arm a justice, and call `abandonarmed`. Restart with a mended disk, and confirm the justice's parent.
- **Expected:** It stays ended, as it does at 5c6418f6, or if the file is deleted.
- **Got:** It is `armed`, and the builder gets it. The unread file never had it, and every write about it is intact.

## Cause

Since [the fix of first-restore-shuts-out-the-rest](first-restore-shuts-out-the-rest.md), `open_saved` (`crates/daemon/src/storage.rs`) recalls such a file at any start, however much later. The gap behind it counts as damage, and `read_segment` (`crates/store/src/saved/salvage.rs`) believes no deletion after the first damage. So a sound log loses all its deletions. [unrelated-damage-revives-a-disarmed-record](unrelated-damage-revives-a-disarmed-record.md) needs real damage for that.

## Cure

Believe the deletions of a log that is sound by itself, and add the recalled file's records to it as an import would. Writing down the endings of armed records would also cure this case.

## Fix

A wallet's removal is now [written down](unrelated-damage-revives-a-disarmed-record.md), so no salvage undoes it.

## Cost

None beyond that.
