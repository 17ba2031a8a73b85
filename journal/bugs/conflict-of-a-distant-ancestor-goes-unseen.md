# conflict-of-a-distant-ancestor-goes-unseen

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `a_record_with_a_deep_parent_is_unknown_once_the_chain_was_lost`, `a_kill_while_the_disk_is_far_behind_leaves_its_state_unknown`

## How it showed

A package can read as `waiting` for a missing input when it is really `conflicted`. It takes a node that loses its chain, and a reorganization meanwhile that replaces an ancestor of which the record holds nothing: one that had over six confirmations when the package was saved, one that a failing disk could not give back then, or one beyond the 16 nearest above its parents or beyond 32 KiB. A kill loses the newest blocks in the same way, if their write had failed or taken over two seconds, or if the package was imported just then. Ask a node that kept its chain, and abandon the package. A node that keeps its chain misses it only if the package has over 2,560 undone ancestors (2,048 if they have many inputs) or 160,000 inputs among them, or undone ancestors have filled the room that is kept for them.

## Cause

The node never sees the undone ancestor again, so it cannot know what that spent. A record keeps 32 KiB of its young ancestors, [whole](conflicted-record-reads-as-waiting.md) or [sketched](conflict-of-a-large-ancestor-goes-unseen.md), and at most 16 beyond its parents. Of those that it sees undone, it [watches a bounded number](conflict-in-a-wide-family-goes-unseen.md), since a stranger can hang whole blocks on one payment.

A pruned node has a harmless relative of this. It keeps a settled record that a bump has superseded, if the bump leaves out a spent coin whose value the node has forgotten.

## Why no fix seemed possible

Take a record, and an ancestor A of which it holds nothing. The node loses its chain, and comes back to a branch without A, on which coin X is spent. If A spent X, the record is `conflicted`. If it spent another coin, the record must wait, since anyone may broadcast A again.
A txid does not tell which. Nor can the peers be relied on: one that has pruned, or that fetched its chain after the reorganization, never has the undone block. Calling both `conflicted` would end a record that can still confirm.

So the record would have to hold what every ancestor spent. Those can be most of the chain, a record must fit in one call of `importpackage`, and a pruned node cannot read them in the first place. Some A is always left out.

That leaves only the choice of the bound, and a higher one would cure any given history and not the next. This one is the six blocks of the deepest reorganization that the node is built for. Going beyond them would make nearly every
submission read an old block for each of its inputs, and [such reads](slow-disk-or-stacked-faults-are-late.md) already make rescues late on a slow disk.

## Fix

The node says [`unknown`](../unknown-state.md), and names the ancestor that it lacks. The argument above holds, but it considers only two answers.
