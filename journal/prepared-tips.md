# Preparing a tip before moving to it

## The problem

[Everything but the pool](tip-change.md) already followed a new tip in slices. The pool still moved in one turn:
60 to 100 ms for a full block, and seconds for a reorganization of six. Meanwhile the node saved and sent nothing,
and the slowest rescue took 18 to 21 s. We wanted one mechanism for both, and one that a naive model could still judge.

## The options

Only the last was built. The others failed on paper.

| Design | Why not, or why |
|---|---|
| Move the tip first, and hide confirmed transactions from each read | Every read and verdict needs a filter, and the size, floor and template are wrong until the end. After a reorganization the template would lack most of the fees. |
| Walk the pool through parts of blocks | Replies would describe a tip that never existed. |
| Build a second pool in a job, and swap | Its cost goes by the pool and not by the block, so a builder's tip would come 0.7 s later, by our estimate. Every key that gossip holds would change. |
| **Prepare beside the old tip, then switch** | Seen from outside it is still one step, so the model, gossip and the saved packages needed no new rule. |

## How it works

[`pool/src/tip_change`](../crates/pool/src/tip_change) has the parts. The chain now *offers* a move, with a view
from the new tip, and makes it when the pool is ready.

- **A job** checks the undone transactions against that view.
- **Slices of 2 ms** mark what leaves, store what returns as hidden, and linearize the clusters that will change. The
  pool goes on admitting. Any cluster that changes meanwhile loses its plan, and its members are checked against the
  new view one by one. Those last slices grow, so a flood cannot hold the tip back.
- **The switch** sets one bit for each transaction that leaves, and rewrites the index of chunks in one pass. For
  that we replaced the index's B-tree with sorted pages. Admission costs the same.
- **Slices of 1 ms** free what left, write the change log, and evict. This replaced the node's own queue of
  confirmed changes.

Two things can be seen from outside. After a large reorganization the pool is over its cap until it has evicted, and
verdicts leave that surplus out of account. And those evictions do not lift the floor above the best chunk that the next
block has no room for.

The same idea slices the other two long turns. The pool is listed in slices for matching a block, which needs no single
moment. A template's transactions are collected in slices, and the choice is made at the end, against what is pooled then.
Our first draft looked each transaction up again at that point, and still took 16 ms of the 25. Walking the draft and the
index side by side takes 5.5.

## What it gave

Real processes, on a shared machine with a load of 50 to 100 on 32 cores, so wall times are rough. Raw output is in
`070efa2:results/tip-change`.

    lab/tools/block-cost target/release/ferro --blocks 2          # both programs at once

| A block of 165,000 | e160449 | 50f7a0d |
|---|--:|--:|
| Longest turn, by the clock | 62 to 74 ms | 18 to 26 |
| The same, in CPU time | not measured | 6 to 9; 12 to 21 in a second run, at the highest load |
| On every node, s | 0.84, 0.74 | 1.08, 0.76; 0.73 in the second run |
| A relay's extra CPU in the next ten seconds, s | 0.51 to 0.74 | **0.59 to 0.98** |
| Stored, MB | 77 | 77 |

    ferro bench --nodes 5 --builders 3 --burst-rate 0 --blocks 7 --reorg scheduled          # once each

| 975,000 transactions undone | e160449 | fbc0984 | 50f7a0d |
|---|--:|--:|--:|
| Slowest rescue that arrived, s | 17.7 | 0.78 | 0.48 |
| Slowest acknowledgement, s | 17.2 | 3.6 | 0.50 |
| Its p99, s | 0.07 | 1.96 | 0.05 |
| Every node has switched, s | 33 | 23 | 13 |
| Refused or late, of 12,470 | 708 | 204 | **413** |
| Slowest template, ms | 1,931 | 1,778 | **1,501** |
| A relay's peak, MiB | 1,609 | 1,229 | **1,263** |

The first version charged a returning transaction as much as a confirmed one. Telling the saved packages of it costs
several times more, so for ten seconds the wallets had a third of the main loop. Weighing them cured that.

With 20,000 returning and a script that only fetched templates, the slowest took 20 and 25 ms, against 65 and 126 at
e160449. In `ferro bench --nodes 6 --builders 4 --burst-rate 0 --scarce --blocks 1 --reorg rushed --attack bumps` it
took **159 and 165 ms**, against 137 and 220, while rescue p99 fell from 0.50 and 0.76 s to 0.22. We suspect the low
priority of the threads that write the JSON on so busy a machine, and have not shown it.

The price is in `cargo bench -p ferro-pool`, which does all the parts in one call: removing a block of 180,000 takes
121 ms where it took 89, and one of 3,300 from a large pool 7.7 where it took 3.8, because the whole index is read.

## What the model found

The pool's model now prepares each tip in small slices, and submits in between, also what the coming block holds.
Each history ends by submitting while the pool tidies up. We broke the code in three ways. Two failed within fifteen
histories. The third, logging a removal too late, passed, and now has a test of its own.

The new histories also met an old bug. Evicting a chunk can split its cluster and reorder ties, so a drain could take
other victims than the verdict had foreseen. It now chooses them first (fbc0984).

## What failed, and what is left

- **Giving way on the disk** (c6c171e, removed). The chain's writes paused after each megabyte, and waited for any saved
  package's sync. With `cargo bench -p ferro-store --bench saved -- --records 1000 --rate 300 --seconds 0.3 --neighbours 1`,
  p99 was 4 to 13 ms without it and 8 to 12 with it, and the block took twice as long. Syncing each megabyte already does the job.
- **A block still costs a relay 0.6 to 1 s of CPU**, against a goal of 0.3. Half is in jobs and half on the main loop, and no
  function has more than a tenth. Spreading the save over the minute would move a quarter of it out of the ten seconds, but
  saves nothing, and holds 70 MB for longer.
- **It still writes 77 MB.** The body is 51 and the ledger about 20. Getting under 60 needs an index that points into the
  bodies, and a ledger only for pruned blocks. That is a new format, and was not tried. Both figures were [lowered later](block-cost.md).
- **The refusals are rule 2's.** What returns is twice a relay's pool, and the workload goes on paying what was enough before.
- **Memory.** The undone blocks are decoded all at once, which is over 400 MB. Reading them one at a time was not built.
- **A full template** is over 100 MB of JSON. The main loop's part is now a few slices, and the call still takes 1.5 s.
- A group that a reorganization joins is planned in one turn. The job cuts down any with over 2,048 returning
  transactions, but pooled children can still join many small ones into a large one.

## A builder that has just started

`ferro faults` found builders that made blocks from an empty pool within 0.4 s of a restart, and so used up rescues'
deadlines. A builder now makes no block from its pool until every peer's first page of pool sync has had time to arrive,
or for two seconds at most (a07aa3e). With seed 22, which had lost 47 rescues that way, two runs lost none.

The refusals, the memory and the templates were [taken up later](deep-reorganizations.md).
