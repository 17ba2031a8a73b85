# conflict-of-a-distant-ancestor-goes-unseen

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Cases:** none
- **Tests:** `a_record_with_a_deep_parent_is_conflicted_although_the_chain_was_lost`

## Known issue

A package can read as `waiting` for a missing input when it is really `conflicted`. It takes a node that loses its chain, and a reorganization meanwhile that replaces an ancestor which had over six confirmations when the package was saved, or was too large to be saved with it. Ask a node that kept its chain, and abandon the package.

## Cause

The node never sees the undone ancestor again, so it cannot know what that spent. A record keeps only 32 KiB of its confirmed ancestors.

A pruned node has a harmless relative of this. It keeps a settled record that a bump has superseded, if the bump leaves out a spent coin whose value the node has forgotten.

## Tried

[Saving every young parent](conflicted-record-reads-as-waiting.md) cures the common case. Saving what every ancestor spent has no bound, and a pruned node cannot read old parents at all. A whole cure would fetch the undone blocks from a builder.
