# salvage-revives-a-refused-payment

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the promise check, as S7 in `group+scarce`
- **Cases:** none
- **Tests:** `a_record_that_was_written_and_deleted_after_the_damage_stays_deleted`

## Known issue

After a lone node has salvaged a damaged store, it can broadcast a payment that it had refused. When you pay again after a refusal, spend the same coins.

## Conditions

The pool changed while the payment was being written, so the node refused it and deleted its record. Later, any earlier write in the store is damaged.

## Cause

A salvage believes no deletion after the first damage, since the lost write may be the record's later copy. That can be so only if the damage lies between the record and its deletion.
