# node-on-an-island-hides-a-rival

- **State:** open
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** the author of the fix for peerless-node-overrules-a-status, by reading
- **Cases:** none
- **Tests:** `a_node_on_an_island_does_not_overrule_one_that_has_seen_a_rival`, `the_pool_of_a_node_on_an_island_is_not_read_while_another_has_seen_a_rival`

## Known issue

If one of a gateway's nodes has peers but hears nothing from the builders' side, the gateway can call a displaced package `pooled`, without `may_be_stale`, and its reads of the pool can miss the rival. That node is on an island, or its links are silent and have yet to time out. It lasts until that node hears the rival, or falls a block behind the others. Go by `builders` in the status, and not by `pooled` alone.

## Cause

The gateway [distrusts a node's pool](peerless-node-overrules-a-status.md) only if the node says that it has no peers. Otherwise `pooled` outranks `waiting` in a status, and a node that hears of no rival keeps everything pooled.

A read of the pool goes to the node that has [refused the fewest records](near-node-that-refused-answers-first.md), and on a tie to the one that answered last. A node that has restarted can count its displaced records as refused.
The island is then preferred to it. The tests show the tie, and not the restart.

## Left to try

Nothing was built. A status could say `may_be_stale` whenever nodes with the same record and tip differ on its state. They also differ for a moment whenever a rival spreads, so more statuses would be unsure.
It could prefer a `waiting` that a builder's refusal bears out.

For reads, a node could report when it last heard from a builder, and the gateway could rank by that. It would not help a node whose courier is off, or one whose courier works while its gossip does not.
