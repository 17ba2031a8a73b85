# conflicted-record-reads-as-waiting

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the model review of 33d1d67
- **Cases:** `a_record_is_conflicted_although_its_chain_was_lost`
- **Tests:** `a_record_with_many_parents_is_conflicted_although_the_chain_was_lost`

## How it showed

A record had 20 parents in one block. The node lost its chain, and meanwhile one parent lost to a conflict. The record stayed `waiting` for ever.

## Cause

Only 16 confirmed ancestors were saved with a record, and old coins used up that number too. The node could not know what the others had spent.

## Fix

Every parent with at most six confirmations is saved, up to 32 KiB in all. The limit of 16 applies only to ancestors beyond them. [What is left](conflict-of-a-distant-ancestor-goes-unseen.md) is a bug of its own.

## Cost

A payment with many young parents takes more reads to save, and up to the same 32 KiB.
