# reserve-saves-no-fee-bump

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** the independent test of storage and monitors
- **Cases:** `fee_bump_is_saved_on_a_full_disk`
- **Tests:** `a_full_disk_takes_endings_from_the_first_try_and_keeps_room_for_deletions`

## How it showed

On a full disk with a whole reserve, a fee bump got `storage-failed`, and an abandonment -20.

## Cause

Only a write with a deletion or a climb could borrow from the reserve. A bump and an abandonment only add a record.

## Fix

A write by which a wallet ends a record, an arming or a watch says so. If it lacks room, it is tried again alone, with the reserve's. Such writes give nothing back, so they may take only a quarter of the room for deletions. Strangers' may take none.

## Cost

A small store has 256 KiB for them, and one of over 4 MiB has more than 1 MiB. A group's log has no reserve, so a group still needs room at a majority.
