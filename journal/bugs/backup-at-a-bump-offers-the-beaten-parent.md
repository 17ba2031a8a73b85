# backup-at-a-bump-offers-the-beaten-parent

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the twin test
- **Cases:** none
- **Tests:** `a_backup_at_the_reply_to_a_bump_offers_no_beaten_parent`

## Known issue

A backup that begins in the moment after a fee bump can make a restored node offer the replaced transaction, if a child of it was saved apart.

## How it showed

A wallet saved a parent and its child apart, and then replaced the parent. In seeds 761, 2455 and 2576, one twin was backed up just after the bump's reply, and restored to an empty disk. Its child's record offered the replaced parent again. In seed 3315 a ladder had still not noted such a parent long afterwards, since only a rung that it did not show spent it. Neither was repeated on real processes.

## Cause

A record notes a beaten ancestor at its next reconciliation, from the ended record that has it as a member. Nothing but the pool wakes it for that, and a backup leaves out an ended record that its bump outbids.

## What was tried

The bump itself made up to 64 such records note it, and made all of them due. That cured the test and the four seeds. But in seed 1212 of `a_batch_gets_the_answers_that_its_calls_would_get_one_by_one`, a batched call then got another reason for its refusal than a lone one, with the same quote. Judging a refused early draft again did not cure that. Its cause was not found, so the change was undone.
