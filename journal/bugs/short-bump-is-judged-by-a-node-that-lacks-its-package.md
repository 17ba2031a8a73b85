# short-bump-is-judged-by-a-node-that-lacks-its-package

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model review of the code
- **Cases:** none
- **Tests:** `a_short_bump_is_refused_by_a_new_leader_and_through_a_new_gateway`

## Conditions

A gateway can take a bump that pays too little from a node that has yet to get the package before it, and the bump then ends that package's record. That takes a second in which no node answers that is known to have all which this gateway has acknowledged, as while it first compares distant nodes, or a bump through another gateway just after the package. Use one gateway for a channel, and send a bump again with a higher fee if its status shows that builders refuse it.

## Cause

It is what remains of [a wider bug](overtaken-call-gets-a-short-bump-acknowledged.md). The node has no conflict in its pool, so it accepts. Of a wallet's two records, the later ends the earlier on every node.

## Why no fix was possible without a log

A gateway keeps no packages, so it cannot tell a short bump from a rescue that conflicts with nothing. While the nodes that could tell are silent, it must send both or neither, and it promises to send a rescue as long as any node is up.

It knows nothing of what another gateway has acknowledged. To it, a node that lacks the package looks like one whose pool is free of a rival that pins the others, and whose acceptance must count.

Keeping the earlier record whenever some pool refuses the later one would make the nodes' records depend on their pools, and they would never agree.

## Fix

The gateway's own replication, which all of the above describes, is gone. Several nodes behind a gateway are now [a group](../../docs/replication.md).
A leader has every acknowledged record, and judges a bump against them: `a_short_bump_is_refused_by_a_new_leader_and_through_a_new_gateway`.
