# abandonment-of-an-armed-record-never-ends

- **State:** fixed
- **Rank:** 3
- **Kind:** broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `abandonments_of_armed_records_end_with_their_channel`
- **Tests:** `an_abandonment_ends_when_blocks_would_have_ended_its_armed_record`, `abandonments_of_armed_records_end_with_their_channel`

## How it showed

Twenty justices were armed with their funding, and abandoned. The funding was spent and buried, and all twenty abandonments were left.

## Cause

An abandonment is settled by a conflict of its transaction, which it takes from an ordinary record. For an armed one it had only the txid, which never confirms.

## Fix

It keeps the armed record's premise: a coin, and the transaction that must spend it. That is the funding and the missing parent, or else the record's first outside coin and its spender. It counts as conflicted once blocks have spent the coin without that transaction.

## Cost

70 bytes for each, under a new tag. It still stays if the premise holds and the abandoned transaction never confirms, as when the cheat comes after all. So do those that 5c6418f6 saved. The quota for ended records bounds both.
