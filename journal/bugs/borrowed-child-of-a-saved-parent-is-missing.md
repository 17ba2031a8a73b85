# borrowed-child-of-a-saved-parent-is-missing

- **State:** open
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a model's test of [the shared ancestors](arming-without-room-for-its-ancestors-sleeps.md)
- **Cases:** `justice_fires_on_coins_of_a_saved_payment_and_of_its_pooled_child`
- **Tests:** none

## Known issue

An armed record that spends coins of a saved payment and of that payment's unsaved child does not fire once both are evicted. Submit the child to the same node.

## How it showed

The specification counts a parent that lacks only fee, if it is saved or was pooled at the arming. A justice had one fee coin of a saved payment, and one of its pooled child. Both were evicted and the cheat confirmed. The justice stayed `armed`, and was listed as `missing-ancestor`. It fired if the payment was only pooled too, or if it spent only the child's coin.

## Cause

By the code: `Armed::leave_out_parents` drops the saved payment from the ancestors, and `borrowed` in `watch/parents.rs` does not look among the saved records for it. The child then lacks its own parent.

## Left to try

Complete a borrowed family from the owner's saved records.
