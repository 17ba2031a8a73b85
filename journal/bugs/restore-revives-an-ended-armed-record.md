# restore-revives-an-ended-armed-record

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data, crash or hang
- **Found by:** the independent test of storage and monitors
- **Cases:** `restore_to_an_empty_node_keeps_an_armed_ladder_superseded`, `restore_keeps_abandonpackage_of_an_armed_record`, `restore_keeps_abandonarmed`, `import_does_not_revive_an_abandoned_armed_record`
- **Tests:** `what_was_removed_stays_so_whatever_the_order_of_backups`, `a_bump_ends_an_armed_ladder_at_once_and_in_every_restore_until_it_is_armed_again`, `an_old_backup_undoes_no_later_terms`, `only_the_oldest_tombstones_are_forgotten`, `restore_to_an_empty_node_keeps_an_armed_ladder_superseded`, `restore_keeps_abandonpackage_of_an_armed_record`, `restore_keeps_abandonarmed`, `import_does_not_revive_an_abandoned_armed_record`

## How it showed

An abandoned justice was `armed` again after a restore, and reached the builder. A superseded ladder fired at a restored node, and outbid the package that had ended it.

## Cause

A backup's rows had no stamps, so each import was a new call. `abandonarmed` and `unwatchoutpoints` left nothing behind.

## Fix

A backup keeps each row's stamp, and every removal leaves a stamped tombstone, which backups hold too. An import takes effect only if no later row or tombstone is there, in whatever order the lines come. See [the design](../stamped-rows.md).

## Cost

A new format, and a new kind of entry in backups. Only the latest 1,048,576 tombstones are kept. A backup of 5c6418f6 has no stamps: its rows yield to every row and tombstone, but still count as later than the ordinary records.
