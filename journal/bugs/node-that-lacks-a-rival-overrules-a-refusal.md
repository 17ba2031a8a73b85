# node-that-lacks-a-rival-overrules-a-refusal

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model review of the fix for peerless-node-overrules-two-refusals
- **Cases:** none
- **Tests:** `a_member_that_lacks_a_rival_neither_judges_nor_is_read`

## Conditions

A gateway can answer `success` in place of a quote, if one of its nodes has peers but lacks a rival that the others have. A cheap bump can then end a ladder that has climbed on the others. That node is on an island, or has yet to hear of the rival, or is still fetching its pool after a restart that the gateway did not see or that was over 30 s ago. A node that has no peers or has just restarted can do the same, if the others take over half a second to judge, or lack an acknowledged package, as when their disks are full. After a success, go by `builders` in the status.

## Cause

One node that accepts is enough. The gateway [lets another go first](peerless-node-overrules-two-refusals.md) only if it has seen a node lose its peers or go down, and waits no longer than a rescue can afford.

## Tried

The gateway was made not to copy a record while any node had answered with a quote. With one of two nodes on an island, three tries of a pinned payment each got -20, and repair still put it on both nodes within 2 s.
A node that accepts has saved the package, so no refusal can be true after that.

It also gave -20 to a good payment, when one node's pool had kept an abandoned rival. The answers do not say which pool is the wrong one. The change was not kept.

## Fix

The gateway's own replication, which all of the above describes, is gone. Several nodes behind a gateway are now [a group](../../docs/replication.md).
Only the leader judges, and a member that is cut off does not lead: `a_member_that_lacks_a_rival_neither_judges_nor_is_read`. The leader can be as late to hear of a rival as a lone node is.
