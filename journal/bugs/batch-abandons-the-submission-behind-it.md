# batch-abandons-the-submission-behind-it

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** an independent reading of the line of calls
- **Cases:** `batch_that_abandons_an_armed_transaction_and_submits_it_saves_it`
- **Tests:** `batch_that_abandons_an_armed_transaction_and_submits_it_saves_it`, `a_submission_follows_the_abandonment_of_its_armed_record_in_a_batch`

## How it showed

A batch abandoned an armed transaction and then submitted it. Both calls succeeded, and nothing was saved, at a lone node or a group.

## Cause

The abandonment went to the table of armed rows first, and had no place in the line meanwhile. Its tombstone entered behind the submission, and ended it.

## Fix

The calls behind such an abandonment in its batch waited until its tombstone was in the line. It now [takes its place there first](../removals.md).

Making every abandonment a barrier in the RPC server passed the case too. It was not taken, since a batch that abandons and submits ordinary packages in turn would then need a sync for each call.

## Cost

A submission behind an armed record's abandonment waits for one more sync. Neighbouring abandonments of armed records still share theirs.
