# island-makes-a-status-sure

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a model review of the fix for peerless-node-overrules-a-status
- **Cases:** none
- **Tests:** `a_member_that_lacks_a_rival_neither_judges_nor_is_read`

## How it showed

One of a gateway's two nodes had a peer, but no way to the builders. The other had seen a rival displace a package, and said so. The gateway called it `pooled`, with `may_be_stale: false`.

## Cause

`pooled` outranks `waiting`, and a status was sure once enough nodes had the same record, whatever each said of it.

## Fix

A `pooled` status says `may_be_stale` if another node with the same record and tip answers with a refusal. So does an open ladder that such a node shows on another rung.
A node that has no peers disputes nothing, and nor does one whose record only waits for its turn. The state that is shown is chosen as before.

At first that was all. But with two nodes and two copies one answer was enough, and the other node had only 25 ms to dispute it. So a sure `pooled` now takes answers from more than half of the nodes.

## Cost

A status is unsure for a moment while a rival spreads or a ladder climbs, and for as long as one node's smaller pool keeps the package out. With two nodes of which one is down, every `pooled` is unsure, and it waits up to a second for one that is silent.
Three nodes with two copies wait no longer than before.

This is one part of [node-on-an-island-hides-a-rival](node-on-an-island-hides-a-rival.md). The rest is open.
