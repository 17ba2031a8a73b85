# borrowed-child-of-a-saved-parent-is-missing

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of [the shared ancestors](arming-without-room-for-its-ancestors-sleeps.md)
- **Cases:** `justice_fires_on_coins_of_a_saved_payment_and_of_its_pooled_child`
- **Tests:** `a_borrowed_parent_brings_its_own_parent_although_that_is_saved`

## How it showed

The specification counts a parent that lacks only fee, if it is saved or was pooled at the arming. A justice had one fee coin of a saved payment, and one of its pooled child. Both were evicted and the cheat confirmed. The justice stayed `armed`, and was listed as `missing-ancestor`. It fired if the payment was only pooled too, or if it spent only the child's coin.

## Cause

By the code: `Armed::leave_out_parents` drops the saved payment from the ancestors, and `borrowed` in `watch/parents.rs` does not look among the saved records for it. The child then lacks its own parent.

## Fix

A saved parent is no longer taken out of a borrowed family. It is still not borrowed for its own sake, and an abandonment still ends it.

## Cost

Such a parent is stored twice.
