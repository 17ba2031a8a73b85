# later-backup-leaves-a-bumped-armed-ladder-live

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent attempt to break the fixes of restores
- **Cases:** `later_backup_ends_an_armed_ladder_whose_bump_has_ended`
- **Tests:** none

## Known issue

A restore onto an old disk leaves an armed ladder live, if the bump that ended it was itself abandoned. Call `abandonpackage` for it.

## How it showed

A ladder was armed, bumped before it fired, and the bump abandoned. After the later backup was restored onto an old disk, the ladder fired and paid 512,000 sat. 5c6418f6 has that too.

## Cause

By reading, a row that a bump ends leaves no tombstone, and a backup leaves out the abandoned bump. A tombstone for the row may cure it. That has not been tried.
