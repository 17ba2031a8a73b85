# lost-spends-hide-a-conflict

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a model review of the code
- **Cases:** none
- **Tests:** `a_record_whose_parent_was_already_pruned_is_not_said_to_wait_after_starting_over`

## How it showed

At a relay whose `chain.keep_bytes` holds fewer than six blocks, a package can read as `waiting` for a missing input when it is really `conflicted`. It must be saved within four blocks of an upgrade, of damage to the chain's files, or of a restart on a full disk. A reorganization must then replace an ancestor whose block was already pruned. Let `chain.keep_bytes` hold six blocks, or ask a node that keeps them, and abandon the package.

## Cause

The relay [keeps what a young block spent](conflict-of-a-pruned-parent-goes-unseen.md) when it prunes it. An older program kept nothing, the block or that file can be damaged, and a full disk must prune before it has room for the file.

## Tried

No restart used to be needed. If the disk refused the file twice it was given up, and a commit that was tried again could delete a good one. What is refused now stays in memory, where submissions find it, and is written with the first commit that has room.
That holds about 15 MB for each of four full blocks, while the disk is full.

Refusing such a package with `storage-failed` was built too. A child whose parent had three confirmations was then refused for four blocks, where it had been taken at once. That can cost a wallet its channel on any day, to mend a status after a deep reorganization, so it was left out.

## Why no fix seemed possible

The relay has no byte of what the ancestor spent, and need not be able to reach a node that has. It can refuse the package or hold up its reply, which is what was tried. If it saves it, the [argument for a distant ancestor](conflict-of-a-distant-ancestor-goes-unseen.md#why-no-fix-seemed-possible) applies:
the node may be killed at once, and come back when no peer has that block. Nor can it wait with pruning until the file is written, since pruning is what frees the disk.

## Fix

The node says [`unknown`](../unknown-state.md), and names the ancestor that it lacks. The files of pruned spends are gone.
