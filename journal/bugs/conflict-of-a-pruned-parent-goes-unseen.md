# conflict-of-a-pruned-parent-goes-unseen

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Cases:** none
- **Tests:** `a_record_whose_parent_was_already_pruned_is_conflicted_after_starting_over`, `a_record_whose_parent_was_pruned_later_is_conflicted_after_starting_over`

## Known issue

At a relay with `chain.keep_bytes`, a package can read as `waiting` for a missing input when it is really `conflicted`. It takes an ancestor whose block the relay had already deleted when the package was saved, which three confirmations can bring about, and a reorganization that replaces that ancestor. Let `chain.keep_bytes` hold six blocks, or ask a node that keeps them, and abandon the package.

## How it showed

In the [promise check](../runs/promises.md#a-pruned-parent), a relay that kept two blocks saved a payment whose parent had three confirmations or four. A reorganization of four blocks replaced the grandparent, and the relay started over.
It called its own records of the parent and the grandparent `conflicted`, and the payment `waiting` for the rest of the run.

## Cause

A record is saved with [its ancestors of up to six confirmations](conflicted-record-reads-as-waiting.md). They are read from the chain, and `chain.keep_bytes` leaves as few as two blocks. The record then holds nothing of them, and
the relay cannot undo a block that it has deleted, so it never sees them again. [The bound of six](conflict-of-a-distant-ancestor-goes-unseen.md) does not excuse this.

## Left to try

- Always keep six blocks, not two. That cures the kind, and costs a relay up to 170 MB beyond its limit.
- Take an ancestor from the node's own records where its block is gone. That cures the run above, but not a payment whose parent was saved elsewhere.
