# waiting-child-misses-its-ancestors-bump

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a long run of the model of one node
- **Tests:** `seeds_that_once_failed_pass`

## How it showed

In seed 1001202 of `one_node_keeps_its_promises`, a peer's rival displaces a parent and its child, which are saved apart. The wallet then submits that rival itself, which beats the parent. The child's record goes on offering the parent, until a status or the slow round of all records looks at it.

## Cause

The pool did not change, so it woke nobody. The end of the parent's record woke only the records that were under the floor.

## Fix

It wakes every open record that has ancestors and holds one of its transactions.

## Cost

A bump has the separate descendants of its parent reconciled once.
