# gateway-denies-a-block-that-one-node-has

- **State:** fixed
- **Rank:** 2
- **Kind:** wrong answer
- **Found by:** a black-box check of the clients and connectors
- **Cases:** none
- **Tests:** `a_block_is_not_denied_while_its_only_holder_is_still_on_it_or_down`, `a_block_that_the_leader_has_pruned_is_read_from_another_member`

## How it showed

A gateway showed a tip that only one of its three nodes got, and that block then lost a fork. `getblockheader` of it was -5 in 20 calls of 20, so a wallet could not walk back from its last tip. With two pruning nodes and one that keeps everything, `getblock` of an old block was "pruned". A block that was damaged at one node was -20 although the others had it.

## Cause

A read ended once a quorum had failed to find something. A quorum covers what was acknowledged, and says nothing of blocks. Error -20 was taken for an answer.

## Fix

A read of a block or a header goes on to every node, and so does any read that a node was unable to look up. If none finds it, a node's "pruned" or -20 is preferred to another's "not found".

A black-box check of that fix found the block still denied while its holder had yet to leave it. Such a node is not read, since it would miscount confirmations. A model review found the same while it was paused. Now every node is asked for the header, and unless all deny it the answer is -28. "Pruned" too stands only if every node has answered. And a large block was still "pruned", since its keeper took over 0.2 s to read it. That patience now begins only once some node has really looked. Until then the limit is 10 s, since a third black-box check found that with none a read hung for as long as the keeper's disk.

## Cost

A read of an unknown block asks one more node of three, and waits out the gateway's patience of 0.2 s if a node has just fallen silent or is on another tip. A pruned block or transaction takes 2 s while a node is on another tip, and 10 s while its keeper's disk hangs. A call behind it in the batch waits as long. While any node is down, an unknown block is -28 in place of -5, and a pruned one in place of -1. A search by `gettxspendingprevout` still gets -1 then, which says truly how far back it looked.
