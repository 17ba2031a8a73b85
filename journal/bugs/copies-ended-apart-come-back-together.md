# copies-ended-apart-come-back-together

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_payment_that_was_saved_and_ended_on_two_disks_stays_ended_in_any_order_and_after_a_salvage`

## How it showed

A payment was submitted twice by calls that knew nothing of each other, as on both sides of a split. Each copy was then replaced by a call that knew only that one. Merging the copies made the payment live again.

## Cause

A merged record belongs to both calls, and was ended only by one call that had seen both.

## Fix

A record ends once each of its calls has been seen by some ending. That is asked when the record arrives, and when an ending does. Two endings that are written at the same time need share no coin or txid,
so the second is judged again after its write.

A record that took several endings counts as superseded, and never as abandoned. "Abandoned" is copied, and one of the endings may be a bump that is on one disk and then lost.

[Judging an import before it is merged](import-revives-a-record-that-was-ended-twice.md) had cured only an abandonment that arrived first.

## Cost

One more search for an import that has seen only some calls of a record.
