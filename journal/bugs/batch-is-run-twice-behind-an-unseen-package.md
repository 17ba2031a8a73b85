# batch-is-run-twice-behind-an-unseen-package

- **State:** open
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a tester of the fix for gateway-batch-runs-out-of-order
- **Cases:** none
- **Tests:** `a_batch_keeps_its_order_when_only_one_node_overrules_its_first_call`

## Known issue

**A gateway can run the rest of a batch twice, behind a call that bumps or repeats a package which came another way a moment before and is not yet on every node.** A child that comes before its parent can then succeed, and a package that the same batch bumps can get error -20. Send calls whose order matters one at a time.

## Cause

A node [runs nothing behind a call that it answers with -40](gateway-batch-runs-out-of-order.md). But one that lacks the package has no cause for that, and runs them all. The gateway then sends them again on top of that.

## Left to try

No cure has been built. The gateway could send only the overruled call again, and let the rest stand as the other nodes have judged them. It would have to copy those to the node that halted, and keep the repeat from ending them.
It could not simply keep their refusals, since a node that lacks the package may have refused its child for that alone.
