# A record can be `unknown`

## The problem

A record whose ancestor a reorganization has undone is `waiting` if that ancestor can still confirm, and `conflicted` if it cannot. A node that has no copy of
the ancestor cannot tell, and said `waiting`. Six bug pages are about that one wrong answer, and two were still open.

## Options

| Option | Result |
|---|---|
| Keep more of each ancestor | Tried three times: sketches of large ones, 2,048 watched ones beyond a full record, and files of what pruned blocks spent. Each moved the bound, and [no bound is enough](bugs/conflict-of-a-distant-ancestor-goes-unseen.md). The files cost a pruned relay 48 MB, and 0.27 s for each full block. |
| Say `conflicted` | It would end records that can still confirm. |
| **Say `unknown`, and name the ancestor** | True in every case, and the wallet can act on it. |

The wrong guess was that a status has to be one of four.

## The decision

A record is `unknown` if every rung that is still open has a parent in neither the chain, the pool nor the record. If one rung is known to be open, the ladder is `waiting`.
Inside the node it is a waiting record, so it is offered and woken in the same way, and the metrics count it as `waiting`.

All three mechanisms are deleted. Whole ancestors stay, because they are broadcast again. Old sketches are skipped when they are read, and a start deletes old `.spends` files.

## What it costs

Some records that were rightly `conflicted` are now `unknown`: those with a young ancestor of over 32 KiB or in a pruned block, at a node that has lost its chain,
and those with over 512 undone ancestors. Such a record does not end after 144 blocks. It takes quota until its wallet abandons it.
