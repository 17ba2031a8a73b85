# restore-publishes-a-revoked-state

- **State:** fixed
- **Rank:** 1
- **Kind:** broken promise
- **Found by:** a model's test of d8508d99, on restores and damage
- **Cases:** `a_restore_publishes_no_revoked_state`, `the_manuals_recovery_of_a_group_publishes_no_revoked_state`, `recovery_by_the_manual_publishes_no_revoked_state`
- **Tests:** `a_doubted_close_is_held_and_listed_until_the_operator_releases_it`, `a_close_that_is_armed_again_fires_after_any_restart`, `a_restore_holds_a_close_without_a_slot_but_no_justice_and_no_claim`, `no_history_acknowledges_a_sequence_and_shows_a_lower_one`

## How it showed

A wallet arms states 1 and 2 of a slot, and revokes state 1. A backup from between them is restored, and state 1 fires and confirms, which forfeits the channel. The restore says "Restored 2 records, 2 saved", and `/health` is 200. **It needs no loss at all:** replication.md's recovery of a group ("restore your last backup, and add the survivor's with `--merge`") sends the revoked state in the second between its two restores, although the survivor has state 2. It breaks "only the highest `sequence` fires… in a restore too", and "the order of imports does not matter".

## Cause

A slot was held back only while the store was `incomplete`. An emptied group never was, and at a lone node the restore cleared the mark by itself.

## Fix

An imported close is [held](../held-closes.md) until its wallet arms it again, or the operator releases it.

## Cost

A restored close can miss its HTLC, so it raises an alarm. The format has one more kind of row.
