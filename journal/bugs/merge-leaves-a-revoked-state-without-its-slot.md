# merge-leaves-a-revoked-state-without-its-slot

- **State:** fixed
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's random histories of two stores
- **Cases:** `merge_brings_no_revoked_state_that_the_backup_has_without_its_slot`, `merge_ends_or_lists_a_revoked_state_that_the_node_has_without_its_slot`
- **Tests:** `no_lift_raises_a_state_without_a_slot_above_the_nodes_later_one`, `the_nodes_state_without_a_slot_is_disputed_beside_the_backups_later_one`

## How it showed

A lower sequence must not come back in a restore, and a close with a rival is a dispute. One store armed state 41 without a slot, and the other armed 41 and 42 in one. The merge exited 0, and the builder got 41. If the node had the slotless copy, that took nothing more. If the backup had it, it took an unrelated justice that the merge kept. The clocks were right. d8508d99 fails in both directions.

## Cause

`each_ruling` in `merge/mod.rs` never compares two armed records that spend one coin. `precedes_slot` in `watch/draft/former.rs` guards only against an imported copy, and goes by its stamp. Keeping one justice lifts all the backup's later calls above the node's, and so above state 42.

## Fix

A close in a slot and a rival without one are paired. If neither store had seen both, the merge lists both as disputes and fails. The backup's is left out if it is the one without a slot.

## Cost

As in any dispute, the node's call stands. Its close [could still fire](disputed-close-without-a-slot-still-fires.md), and is now held.
