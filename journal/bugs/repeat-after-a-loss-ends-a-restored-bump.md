# repeat-after-a-loss-ends-a-restored-bump

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the audit of stored endings against the ledger's rules
- **Tests:** `a_ladder_that_is_sent_again_after_a_loss_ends_no_restored_bump`, `a_restore_revives_nothing_that_another_call_has_ended_too`, `a_later_backup_s_abandonment_makes_a_seeming_repeat_a_first_call_again`, `restores_leave_what_one_node_would_hold`, `ladder_that_is_sent_again_after_a_loss_ends_no_restored_bump`

## How it showed

A wallet submits a ladder, and bumps it with a dearer one. The node loses its disk. The wallet sends only the old ladder again, and the operator then restores a backup that has both. The bump ends as it is imported. f7429a71 does it too, and needs no loss for it.

## Cause

The emptied node cannot know that the call is [a repeat](repeat-of-a-ladder-ends-its-bump.md). It learns that from the backup's copy of the old ladder, but the dearer bump comes first in the file, and an ending is stored for good.

Two more causes hid behind that one. If the bump had the same coins, the backup left the old ladder out, as outbid. And only a live copy could show that a call was a repeat.

## Fix

[The ledger's](../ledger.md) rule, that a repeat supersedes nothing, now holds in any order of imports.

- Any earlier copy that was not abandoned makes a call a repeat, even a superseded one.
- The write that marks the repeat also [saves again](../../crates/saved/src/calls/revival.rs) what only that call had superseded. What ended a record is not stored, so its later kin are asked again.
- A backup may also show that the earlier copy, from an old disk or another backup, was abandoned before the call. The call is then a first one again, and ends what it should have. That was wrong before too, in 4 of 4,000 fresh histories.
- A backup keeps an outbid record if a ladder, a firing or an abandonment came after it, or if anything is armed. It takes one of those for a later record to pay less.

## Cost

A repeat keeps one more stamp, in ten bytes: that of its second call, which a ledger would have as a fact.

Where wallets use ladders or armings, a backup has nearly every superseded record that its node has: up to 256 for each loop of bumps, until blocks bury them. To keep only those that could end something would mean reading every record and row twice.

## What is left

An armed row is deleted as it ends. So one that was armed since the loss, and that the repeat ended before the restore, stays ended. An earlier release's backup may lack the old ladder.
