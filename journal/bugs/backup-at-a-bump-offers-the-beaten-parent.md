# backup-at-a-bump-offers-the-beaten-parent

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the twin test
- **Cases:** none
- **Tests:** `a_backup_at_the_reply_to_a_bump_offers_no_beaten_parent`

## How it showed

A wallet saved a parent and its child apart, and then replaced the parent. In seeds 761, 2455 and 2576, one twin was backed up just after the bump's reply, and restored to an empty disk. Its child's record offered the replaced parent again. In seed 3315 a ladder had still not noted such a parent long afterwards, since only a rung that it did not show spent it. Neither was repeated on real processes.

## Cause

A record notes a beaten ancestor at its next reconciliation, from the ended record that has it as a member. A backup left out an ended record that its bump outbids.

## Fix

A backup keeps such a record while a wanted one has yet to note its member, and puts it first.

An earlier cure had the bump itself make up to 64 descendants note it. That changed the reason for one refusal in seed 1212 of `a_batch_gets_the_answers_that_its_calls_would_get_one_by_one`, and was undone. This one changes no call.

## Cost

By reasoning, if any record is outbid, a snapshot reads the wanted records that have ancestors, and then at most the outbid ones and their bumps. That happens off the main loop. It does not look at ancestors that a record only borrows.
