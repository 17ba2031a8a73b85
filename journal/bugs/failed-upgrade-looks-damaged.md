# failed-upgrade-looks-damaged

- **State:** fixed
- **Rank:** 3
- **Kind:** crash or hang
- **Found by:** the model review of 33d1d67
- **Cases:** none
- **Tests:** `an_upgrade_that_failed_can_be_tried_again`

## How it showed

An upgrade ran out of room, and the older program ran meanwhile and changed a record. The next upgrade called the packages damaged.

## Cause

The upgrade went on from its earlier copy, and took any difference from the old table for another store's files.

## Fix

A file named `upgrading` marks the segments as a mere copy until the old files are gone, and each try begins from nothing. Without the mark, segments that differ from the table are still refused.

## Cost

An interrupted upgrade copies everything again. A stale copy that 33d1d67 left has no mark, and is still refused.
