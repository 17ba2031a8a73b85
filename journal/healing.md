# Healing in time

Promise 3 was still broken in two known cases, both after a partition.

## Where the time went

**Real nodes, seed 4113** of the [*splits*](../docs/reliability.md). The record has whole pools and blocks, and
says when each payment was acknowledged and where. The late ones had waited in the pools of the losing side.

| Seconds after the healing | What the record shows |
|---|---|
| 0 to about 0.5 | New payments cross again. So it was not TCP, nor redialling, as we had first guessed. |
| to 1.9 | The losers reorganize. Sweeps are refused meanwhile, since the heights differ. |
| to 3.4 | The winner's builder sweeps them, gets about a third of some 16,000 payments, and makes a block. |
| to 7.2 | The losers take 3.8 s to reach that block; we did not find out why, but the machine was overloaded. Sweeps are refused again. |
| to 10.8 | The sweeps go on, a page of 2,048 at a time, down a pool of over 40,000. |

That sweeps were refused is inferred from the heights and the code: nodes do not log it.

**The simulated [tie at peak](ties.md#at-peak)**, seed 6. We printed, each second, what every builder lacked and
the state of every link. All that had confirmed was there by 9 s. But 1,450 packages from the other side's
*pool* did not move from 3 s to 7 s, and then came at 330 a second. Each sweep was reading 9,000 offers a second
through a pool that had grown from 10,000 to 140,000, nearly all of it our own block.

## What changed

- **A full sweep asks for five pages at once**, up to 50,000 offers a second. A link has 200 extra pages, and
  regains one a second, so whoever causes sweep after sweep gets about the old pace. A node that is swept too
  fast answers with empty pages, where it used to stop reading the link.
- **A peer that is a block behind is swept too**, for five seconds after our block. We already kept a list of
  what that block took from the pool, so none of it is fetched again. Routine pages do not do this.
- **Few orphans are taken from a rival until its blocks are in.** With quick sweeps the links were full, and a
  node was fetching up to 39,000 children of transactions that it lacked, ahead of the blocks with their parents.
  A link now gets 256 and then 50 a second, best first, and their offers are kept and asked for again.

## What was tried

    ferro sim splits --nodes 12 --builders 3 --tx-per-s 3000 --seconds 80 --seed S

The slowest package, in seconds. For speed these trials timed one package in 16, and stopped at 11 or 12 s.
Seed 7 has three branches.

| | 6 | 4 | 7 |
|---|--:|--:|--:|
| Before (every package timed) | 11.9 | 11.4 | |
| Quick sweeps | 9.4 | 9.4 | over 12 |
| and a block's gaps filled from the pool | 9.6 | 9.4 | 11.6 |
| and few orphans | 9.1 | 8.3 | 11 or more |
| and blocks fetched from inbound peers too | 8.3 | 8.6 | 11 or more |
| **Quick sweeps and few orphans alone** | 9.1 | 8.6 | |

A node gets most of a rival block twice, by gossip and as a block. We were sure that filling the block's gaps from
the pool, and fetching it from its far end, would halve the bytes (LOSER, removed). The slowest did not gain:
it is a node with one source for the block, which gets everything by gossip anyway. Asking inbound peers helps that
node, but anyone can be an inbound peer and sit on a request, so we left it.
