# peerless-node-overrules-a-status

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a black-box check of the gateway's clients
- **Cases:** none
- **Tests:** `a_member_that_lacks_a_rival_neither_judges_nor_is_read`

## How it showed

One of a gateway's three nodes had lost its peers, and was still on the tip. A package that had been displaced everywhere else was `pooled` in 200 of 200 statuses, with no quote. A ladder that had climbed
was shown on its first rung in 60 of 200. None said `may_be_stale`.

## Cause

Among nodes with the same record and tip, `pooled` outranked `waiting`, and the last to answer won a tie. A node that hears of no rival keeps everything pooled.

## Fix

The gateway notes which nodes warn that they have no peers. While another has some, their `pooled` or `waiting` is the last choice, and is never sure. Of two rungs, it shows the one that more builders hold.

## Cost

If only such a node has the latest record or tip, a status waits for the other nodes and says `may_be_stale`. A node whose links are silent counts as having peers until they time out, and so does
one on an island. It can then still make a status `pooled`, though [not a sure one](island-makes-a-status-sure.md) if another node disputes it. The gateway's `/health` does not repeat the node's warning.
