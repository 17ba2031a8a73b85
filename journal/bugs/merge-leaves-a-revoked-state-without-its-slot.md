# merge-leaves-a-revoked-state-without-its-slot

- **State:** open
- **Rank:** 1
- **Kind:** lost data
- **Found by:** a model's random histories of two stores
- **Cases:** `merge_brings_no_revoked_state_that_the_backup_has_without_its_slot`, `merge_ends_or_lists_a_revoked_state_that_the_node_has_without_its_slot`
- **Tests:** none

## Known issue

If one store has a close without a slot, and the other has replaced it in a slot, a merge can leave both armed and list no dispute, so the revoked one fires. Abandon it before the merge.

## How it showed

A lower sequence must not come back in a restore, and a close with a rival is a dispute. One store armed state 41 without a slot, and the other armed 41 and 42 in one. The merge exited 0, and the builder got 41. If the node had the slotless copy, that took nothing more. If the backup had it, it took an unrelated justice that the merge kept. The clocks were right. d8508d99 fails in both directions.

## Cause

`each_ruling` in `merge/mod.rs` never compares two armed records that spend one coin. `precedes_slot` in `watch/draft/former.rs` guards only against an imported copy, and goes by its stamp. Keeping one justice lifts all the backup's later calls above the node's, and so above state 42.
