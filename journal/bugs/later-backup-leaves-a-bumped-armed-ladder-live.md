# later-backup-leaves-a-bumped-armed-ladder-live

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the independent attempt to break the fixes of restores
- **Cases:** `later_backup_ends_an_armed_ladder_whose_bump_has_ended`
- **Tests:** `an_abandoned_bump_still_ends_the_armed_record_on_an_old_disk`, `later_backup_ends_an_armed_ladder_whose_bump_has_ended`

## How it showed

A ladder was armed, bumped before it fired, and the bump abandoned. After the later backup was restored onto an old disk, the ladder fired and paid 512,000 sat. 5c6418f6 has that too.

## Cause

A row that a bump ends leaves no tombstone, so the bump is the only witness. A backup left out abandoned records.

## Fix

A backup has the abandoned records too, and an imported one ends what its call did. A tombstone for the row was weighed and not built: it names a txid, and would also end other rows that share it.

## Cost

By reasoning, a backup has one more record for each abandonment, until blocks bury it.
