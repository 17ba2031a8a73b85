# salvage-revives-a-refused-payment

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the promise check, as S7 in `group+scarce`
- **Cases:** none
- **Tests:** `a_record_that_was_written_and_deleted_after_the_damage_stays_deleted`

## Conditions

After a lone node has salvaged a damaged store, it can broadcast a payment that it had refused.
The pool changed while the payment was being written, so the node refused it and deleted its record. Later, any earlier write in the store is damaged.

## Cause

A salvage believes no deletion after the first damage, since the lost write may be the record's later copy. That can be so only if the damage lies between the record and its deletion.

## Fix

A record that never took effect is deleted twice in one write, and a salvage believes that. Every released program reads it as a plain deletion.
Believing the deletion of whatever was written after the damage would be wrong: an abandonment would then go, while the older record that it ended came back. A refusal that an earlier release wrote can still return.
