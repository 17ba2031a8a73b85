# A relay that keeps few blocks

## The problem

A machine with 32 GB of disk was to carry 60 relays through 14 full blocks. That is 450 MB each, and 14 blocks take 810.
`chain.keep_blocks` could not go under 24, and one saved package raised it to 144. Both limits had one cause: a node that had
pruned a block could not undo it, and then stayed on its old branch for ever, answering as if all were well.

## The options

Only the last was built. The others failed on paper.

| Design | Why not, or why |
|---|---|
| Undo a block without its body | It needs a list of the coins that the block spent, which is 3 to 6 MB. The pool and the saved packages would each need a second way to follow a reorganization. |
| Fetch the pruned blocks again | They are stale by then. Only a builder that followed them has them, and nothing says which one did. |
| **Start over** | A node that has lost its chain already gives right answers and keeps its records, and the model of saved packages tests that. It costs the whole chain's download. |

So a pruned node now fetches a better branch even if it cannot reach it. Once all of that branch has arrived, the node runs its own
command again, in the same process. When the chain opens, it sees that it is stranded and empties the store. It keeps the headers,
so that what was invalid stays invalid. A bare header is not enough, since anybody could replay one.

With that, keeping few blocks costs only time, and `chain.keep_bytes` may overrule the saved packages. The limit is in bytes because a
disk is, and because small blocks should not push full ones out. Stale blocks count toward it. The last two blocks always stay.

## What it costs

- The coins and their index are never deleted. They grow by 16 MB with each full block, undone ones included.
- A record is saved with its ancestors from the last six blocks, as far as the node has those. With fewer it depends on other nodes to
  bring such an ancestor back after a reorganization, as it always did for older ones.
- A peer that is further behind than the kept blocks must go to a builder. If that peer is a builder and can reach no other, it makes no block until 60 s after the last new header.
- If every relay prunes, the builders have the only copies of the chain. [Two runs](runs/faults.md#time-that-the-node-really-lost) lost them all.
- A traitor among the builders can make every such relay start over, with a long branch that need not even be valid.
- If the program's file has been replaced since the node started, it exits in place of starting over, and its supervisor must start it.
