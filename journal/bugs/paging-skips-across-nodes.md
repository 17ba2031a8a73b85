# paging-skips-across-nodes

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a black-box check of the gateway's clients
- **Cases:** `pages_have_each_record_once_although_the_leader_changes`
- **Tests:** `pages_have_each_record_once_although_the_leader_changes`

## How it showed

A client paged through `listpackages` at a gateway, and the node that was being read paused for 0.1 s between pages. Of 9,000 records that had not changed, 31 to 49 were on no page, and 44 to 61 on two.

## Cause

Records are listed by the feerate that their chunk had in the node's own pool when they were saved. Nodes that got two siblings in another order differ in that for good. Each page went to whichever node answered first.

## Fix

The gateway writes the node's run into `next`, and takes later pages only from that. It still keeps no state, so any gateway to the same nodes can go on.
No order that all nodes share is best first, since only a pool knows what a record's relatives pay.

## Cost

A listing no longer outlives its node. A page is -28 while that cannot answer, and -8 once it has restarted, and the client has to begin again. The first page and backups still come from any node.
