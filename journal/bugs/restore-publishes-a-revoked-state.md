# restore-publishes-a-revoked-state

- **State:** open
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `a_restore_publishes_no_revoked_state`, `the_manuals_recovery_of_a_group_publishes_no_revoked_state`, `recovery_by_the_manual_publishes_no_revoked_state`
- **Tests:** none

## Known issue

A restore fires the backup's timed closes, although their states may have been revoked since.

## How it showed

A wallet arms states 1 and 2 of a slot, and revokes state 1. A backup from between them is restored, and state 1 fires and confirms, which forfeits the channel. The restore says "Restored 2 records, 2 saved", and `/health` is 200. **It needs no loss at all:** replication.md's recovery of a group ("restore your last backup, and add the survivor's with `--merge`") sends the revoked state in the second between its two restores, although the survivor has state 2. It breaks "only the highest `sequence` fires… in a restore too", and "the order of imports does not matter".

## Cause

A slot is held back only while the store is `incomplete` (saved/src/watch/clearance.rs). An emptied group never is, and at a lone node the restore clears the mark by itself (ferro/src/packages/restore.rs). That is by reading, and the controls agree. Hold an imported row with a slot until its wallet arms that slot again, or the operator releases the restore. At the least hold it if the backup's stamp is under the ceiling, or if the row is already due, and have the manual take the survivor's backup first. f7429a71 has no slots.

## Left to try

No cure has been built. The idea under Cause is untried.
