# node-on-an-island-hides-a-rival

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model review of the fix for peerless-node-overrules-a-status
- **Cases:** none
- **Tests:** `a_member_that_lacks_a_rival_neither_judges_nor_is_read`

## Conditions

If one of a gateway's nodes has peers but hears nothing from the builders' side, the gateway's reads of the pool can miss a rival, and show the package that it displaced. That node is on an island, or its links are silent and have yet to time out. It lasts until that node hears the rival, or falls a block behind the others. A status then says `may_be_stale`, unless most nodes are on the island, and the others are down or over 25 ms slower. Go by `builders` in the status, and not by `pooled` alone.

## Cause

The gateway [distrusts a node's pool](peerless-node-overrules-a-status.md) only if the node says that it has no peers. A node that hears of no rival keeps everything pooled.

A read of the pool goes to the node that has [refused the fewest records](near-node-that-refused-answers-first.md), and on a tie to the one that answered last. A node that has restarted can count its displaced records as refused.
The island is then preferred to it. One test shows the tie, and the other the restart.

A status does not wait long for more nodes than make it sure. So two on an island can outrun a third.

## Tried

A status that the nodes differ on [is now unsure](island-makes-a-status-sure.md).

For reads, each node reported how many of its records were displaced, and a tie went to the one with the most. With one rival on the builders' side, stale answers to `gettxout` fell from 100 of 100 to none.
With two more rivals given to the island, they were 100 of 100 again. So a counterparty could choose the pool that is read, and any spreading rival could move the reads to another node.
It does nothing for the restart, which is no tie. It was not kept.

Once each side has a rival that the other lacks, no choice of one pool is right. Ranking by when a node last heard from a builder was not built. It would not help a node whose courier is off, as in the tests, or one whose courier works while its gossip does not.

## Fix

The gateway's own replication, which all of the above describes, is gone. Several nodes behind a gateway are now [a group](../../docs/replication.md).
Only the leader's pool is read, and a member that is cut off does not lead: `a_member_that_lacks_a_rival_neither_judges_nor_is_read`. The leader can be as late to hear of a rival as a lone node is.
