# contested-record-hides-a-beaten-parent

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the audit of stored endings against the ledger's rules, in 7 of 3,750 fresh seeds
- **Tests:** `a_rival_beats_a_parent_although_an_abandoned_call_had_contested_its_record`, `a_settled_record_notes_that_its_ancestor_is_beaten`

## How it showed

A wallet saves a payment with a child. It sends another child with a further coin, and abandons that. It then bumps the payment. A child that was saved apart goes on offering the old payment, which could confirm if the bump were evicted.

In a second form, the child's record was confirmed or conflicted at the bump, and noted nothing. A reorganization could reopen it after the superseded record had been forgotten.

## Cause

`is_beaten` took the abandoned call for one that had taken the payment over, since it double-spent a member of the first record. It had superseded nothing. And a bump woke only the open records that descend from its loser.

## Fix

A call takes a transaction over only if it supersedes the record that had it. A bump wakes every wanted descendant.

## Cost

A settled record is judged once more if one of its ancestors' records is superseded.
