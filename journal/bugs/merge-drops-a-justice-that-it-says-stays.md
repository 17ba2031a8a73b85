# merge-drops-a-justice-that-it-says-stays

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's random histories of two stores
- **Cases:** `merge_keeps_a_justice_that_the_other_store_gave_its_funding_later`
- **Tests:** `a_justice_stays_although_the_other_store_named_its_channel_late_and_disarmed_it`

## How it showed

A justice stays if neither store had seen the other's call. The merge exited 0 and listed it as kept, but its status was -5 and the cheat went unpunished. In random histories a disputed close of the node's was ended likewise. d8508d99 loses this justice too, and the control's.

## Cause

The tombstone of a row's earlier copies (kind 10) is left out by `tell` in `watch/export.rs`. So the channel's tombstone is put below the node's justice, and this one is not.

## Fix

That tombstone is an ending in the history, and is paired with a justice's row. For a close it still goes by its stamp, since it may stand for a revocation. So it can still end a disputed close, which the merge lists.

## Cost

None.
