# repeat-after-a-loss-ends-a-restored-bump

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** the audit of stored endings against the ledger's rules
- **Tests:** `a_ladder_that_is_sent_again_after_a_loss_ends_no_restored_bump`

## How it showed

A wallet submits a ladder, and bumps it with a dearer one. The node loses its disk. The wallet sends only the old ladder again, and the operator then restores a backup that has both. The bump ends as it is imported. f7429a71 does it too, and needs no loss for it.

## Cause

The emptied node cannot know that the call is [a repeat](repeat-of-a-ladder-ends-its-bump.md). It learns that from the backup's copy of the old ladder, but the dearer bump comes first in the file, and an ending is stored for good.

## What would fix it

Endings that are derived, as in [the ledger](../ledger.md), whose `any_order_gives_the_same` covers this. To revive the bump in today's code would need to know what had ended it, which is not stored.

## Known issue

After a lost disk, an old ladder that is sent again before the restore can end its own bump. Restore first, or send the bump again too.
