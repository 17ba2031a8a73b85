# child-saved-again-keeps-its-parent-beaten

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer, broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `child_that_is_saved_again_pays_for_a_parent_that_is_saved_again`
- **Tests:** `a_parent_that_is_saved_again_is_beaten_no_more`

## How it showed

Both calls succeed, and come after the bump has ended. The parent then falls under the pool's least feerate. The child pays 100 sat/vB, and `testmempoolaccept` allows the two, but neither is pooled. The child is `waiting`, with "a later package has replaced its ancestor". Without the earlier bump, both come back.

## Cause

The bump left the child as a remainder that listed its parent as `beaten`, and a repeat copied that list. Nothing took a transaction off it when a later call saved it again.

## Fix

Each reconciliation takes an ancestor off the list if a wanted record has it as a member, from a call that came after every call that double-spent it (`crates/saved/src/reconciler/beaten.rs`). The child need not be submitted again. A stranger's call does not lift a wallet's mark.

## Cost

A look into the catalog for each beaten ancestor, at each reconciliation. It was not measured.
