# restore-revives-an-ended-armed-record

- **State:** open
- **Rank:** 1
- **Kind:** lost data, crash or hang
- **Found by:** the independent test of storage and monitors
- **Cases:** `restore_to_an_empty_node_keeps_an_armed_ladder_superseded`, `restore_keeps_abandonpackage_of_an_armed_record`, `restore_keeps_abandonarmed`, `import_does_not_revive_an_abandoned_armed_record`
- **Tests:** none

## Known issue

What was abandoned or superseded fires after a restore.

## How it showed

- **Steps, one:** Arm a timelocked ladder. Submit a package of 20,000 sat that spends the same coin. Back up, and restore to an empty node. Let the lock end.
- **Expected:** Both stay ended. **Got:** The ordinary one does. The justice is `armed` again, and goes to the builder when its parent confirms. That holds for `abandonarmed`, and for `abandonpackage`, whose tombstone is still on the disk.
- **Steps, two:** Arm a justice, and save an ordinary package. Back up. Abandon both. Damage a later, unrelated record, so that every ending is intact. Restore, without `--merge`.

## Cause

An armed record's export has no stamp (`crates/saved/src/watch/export.rs:76`). Its import is a new arming (`:107`, `crates/daemon/src/rpc/methods/copies.rs:207`). A backup lists armed records last, so each counts as later than every bump and abandonment (`crates/saved/src/calls/firing.rs:86`). Lines are those of 5c6418f6.
