# child-saved-again-keeps-its-parent-beaten

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer, broken promise
- **Found by:** the independent test of groups under faults
- **Cases:** `child_that_is_saved_again_pays_for_a_parent_that_is_saved_again`
- **Tests:** none

## Known issue

If you replace a parent, abandon the replacement, and submit the parent and its child again in two calls, the child cannot pay for that parent once it has left the pool.

## Conditions

Both calls succeed, and come after the bump has ended. The parent then falls under the pool's least feerate. The child pays 100 sat/vB, and `testmempoolaccept` allows the two, but neither is pooled. The child is `waiting`, with "a later package has replaced its ancestor". Without the earlier bump, both come back.

## Cause

The bump leaves the child as a remainder that lists its parent as `beaten`. The child's new call is a repeat of that remainder, and `keep_ancestors` in `crates/saved/src/calls/draft.rs` copies the list to it. Nothing takes a transaction off that list when a later call saves it again. So `withholding` in `crates/saved/src/chain_status.rs` never offers the two together.
