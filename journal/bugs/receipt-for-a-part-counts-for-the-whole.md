# receipt-for-a-part-counts-for-the-whole

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** the independent test of delivery
- **Cases:** `receipt_for_a_part_is_no_receipt_for_the_package`
- **Tests:** `receipts_for_a_parent_alone_are_not_those_of_its_record`

## How it showed

- **Steps:** Arm such a parent and child. Confirm the cheat.
- **Expected:** `holding` 0, and no `delivered`.
- **Got:** `waiting` with `holding` 2 of 2, and the event `delivered`. No pool has the child. Only the node's own `refusal` shows the fault.

## Cause

`sendable` leaves out a member that is invalid or cannot be verified (`crates/saved/src/cache.rs:113`). `is_partial` is set only for a dormant record (`reconciler/mod.rs:244`). So the parent's receipts count for the record. Lines are those of 5c6418f6.

## Fix

`Shown::new` marks a parcel as partial whenever a childless transaction cannot be sent. Its receipts then count for no status and make no event. Leaving out only an ancestor does no harm, since whoever holds the child holds that too.

## Cost

Such a record shows no builder's refusal either. Its status has the node's own.
