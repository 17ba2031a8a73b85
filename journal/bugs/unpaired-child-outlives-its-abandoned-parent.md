# unpaired-child-outlives-its-abandoned-parent

- **State:** fixed
- **Rank:** 3
- **Kind:** wrong answer
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** `a_paired_parent_is_abandoned_with_its_child_across_a_restart`
- **Tests:** `a_parent_is_paired_with_its_child_by_the_next_leader`

## How it showed

A wallet sent a parent and then its child through a gateway, and one node restarted in between. `abandonpackage` of the parent succeeded, and all nodes went on offering the child, and so the parent.

## Cause

The node had forgotten the refused parent, and gossip brought it both before the call did. So it saved the child alone, where the others saved the two together. The abandonment did not name that record, and a repair spread it.

## Fix

Two records with the same child and the same mark are of one call, and a node that has abandoned one abandons the other. A repair spreads that like any abandonment. A child that was sent alone in a call of its own has another mark, and stays.

## Cost

The node that has only the child offers it until the nodes are next compared, which takes about a second.
