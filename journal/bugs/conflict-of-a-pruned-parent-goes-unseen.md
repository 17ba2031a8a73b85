# conflict-of-a-pruned-parent-goes-unseen

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** the independent promise check
- **Cases:** `conflict_of_a_pruned_parent_is_seen`
- **Tests:** `a_record_whose_parent_was_already_pruned_is_not_said_to_wait_after_starting_over`, `a_record_whose_parent_was_pruned_later_is_conflicted_after_starting_over`

## How it showed

In the [promise check](../runs/promises.md#a-pruned-parent), a relay that kept two blocks saved a payment whose parent had three confirmations or four. A reorganization of four blocks replaced the grandparent, and the relay started over.
It called its own records of the parent and the grandparent `conflicted`, and the payment `waiting` for the rest of the run.

## Cause

A record is saved with [its ancestors of up to six confirmations](conflicted-record-reads-as-waiting.md). They are read from the chain, and `chain.keep_bytes` leaves as few as two blocks. The record then holds nothing of them, and
the relay cannot undo a block that it has deleted, so it never sees them again. [The bound of six](conflict-of-a-distant-ancestor-goes-unseen.md) does not excuse this.

## Fix

Before a block of up to six confirmations is deleted, the store keeps the coins that each of its transactions spent. Four files take turns at that.
A record holds those coins for such an ancestor, as it does for [one that is too large](conflict-of-a-large-ancestor-goes-unseen.md). The format of records is the same, and so is what a relay serves.

To keep six whole blocks would be simpler, but would exceed `chain.keep_bytes` by up to 170 MB. `full_disk_is_freed_by_keep_bytes` forbids that.

## Cost

- Only a relay whose limit holds fewer than six blocks pays. For a block of 180,000 transactions and 54 MB, the file took 12 MB, and 0.27 s off the main loop in a debug build. Four such files stay for good, beyond the limit.
- The record cannot broadcast that ancestor again.
- A full disk prunes first and writes the file afterwards. If the node ends between the two, or the file is damaged, or an older program pruned the block, [nothing is known of the ancestor](lost-spends-hide-a-conflict.md).

## Replaced

That mechanism is gone. Such a record is now [`unknown`](../unknown-state.md).
