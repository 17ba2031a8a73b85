# Healing in time

Promise 3 was still broken in two known cases, both after a partition.

## Where the time went

**Real nodes, seed 4113** of the [*splits*](../docs/testing.md). The record has whole pools and blocks, and
says when each payment was acknowledged and where. The late ones had waited in the pools of the losing side.

| Seconds after the healing | What the record shows |
|---|---|
| 0 to about 0.5 | New payments cross again. So it was not TCP, nor redialling, which we had suspected. |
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
Seed 7 has three branches. Early orphans were not yet asked for again.

| | 6 | 4 | 7 | 12 |
|---|--:|--:|--:|--:|
| Before (every package timed) | 11.9 | 11.4 | | |
| Quick sweeps | 9.4 | 9.4 | over 12 | |
| and a block's gaps filled from the pool | 9.6 | 9.4 | 11.6 | |
| and few orphans | 9.1 | 8.3 | 11 or more | 10.4 |
| and blocks fetched from inbound peers too | 8.3 | 8.6 | 11 or more | |
| **Quick sweeps and few orphans alone** | 9.1 | 8.6 | | 10.4 |

A node gets most of a rival block twice, by gossip and as a block. We were sure that filling the block's gaps from
the pool, and fetching it from its far end, would halve the bytes (3f7759e, removed). The slowest did not gain:
it is a node with one source for the block, which gets everything by gossip anyway. Asking inbound peers helps that
node, but anyone can be an inbound peer and sit on a request, so we left it.

## Results

Simulated, at 1e71000, with every package timed: about 224,000 in each run. Seeds 14 and 16 were not used before.

| Seed | Late before | Late now | p99, s | Slowest, s |
|---|--:|--:|--:|--:|
| 6 | 673 | 0 | 8.3 | 9.1 |
| 4 | 728 | 1 | 8.1 | 18.2 |
| 14 | not run | 0 | 9.4 | 9.9 |
| 16 | not run | 0 | 7.6 | 8.3 |

**Seed 4 still fails, by one package that the rules keep out.** We took it for a dropped orphan, and that is why early
orphans are now remembered. It changed nothing here, though a unit test shows that the hole was real. Then we looked.
The package has 28 members, and its parent has confirmed on one branch. On the other that parent is pooled, with
other relatives, and the cluster is full at 64. The simulator's check knows floors and conflicts, but not cluster
limits. We have not changed it.

**There is little margin, and seeds 12 and 7 are late.** Run to the end at b4cfc0f, they had 6,503 and 3,537 late of
224,000, and the slowest took 10.4 and 11.6 s. Neither was run on the old code. In seed 12 each node of one side needs 139,000 transactions, which take 4 s of its 100 Mbit/s, and gets many of them
twice. Nothing flows for the first 2 to 3 s, partly because a dial into a partition takes 5 s to fail. The simulator never
resends its first packet, as TCP would. Giving up sooner would help here, and could shut out a peer that is only overloaded.

**On real nodes we have not shown a gain.** Seed 4113 passed once before the change and once after, on four cores of a
machine whose load was about 25. The last package came 4.8 s after the last healing before, and 5.6 s after it now, but blocks
fell differently in the two runs. In the second, the losers took 2.5 s to reorganize and a new block then took 2 s
to connect. A peer is still not swept while it is ahead of us, or behind a tip of ours that is over five seconds old.

The cost, simulated, for a relay:

| `ferro sim …` | µs a transaction | Bytes for each byte |
|---|--:|--:|
| `peak --nodes 24 --seconds 15` | 27.8, unchanged | 1.23, unchanged |
| `one-honest-peer --nodes 60 --tx-per-s 300` | 20.3, unchanged | 1.31, unchanged |
| `everything --nodes 60 --tx-per-s 300` | 57.2 to 57.4 | 1.78 to 1.82 |

Those were run at 781a63b. All 200 seeds of `faults --nodes 16 --seeds 200` pass before and after, and the slowest
package in any of them took 2.5 s before and 3.0 s after.

## Later: noticing the heal

A dial into a partition waited five seconds for an answer, and the next began up to two seconds later. TCP repeats its
first packet only after one second and after three. So the transport now starts an unanswered dial afresh every 400 ms,
and the time that a failed dial took counts as its wait (0fa83df). The simulator does the same. Before that it repeated
nothing, so the gain below is somewhat more than a real network would see.

    ferro sim splits --nodes 12 --builders 3 --tx-per-s R --seconds 80 --seed S

Seconds from the heal, to within 0.25 (raw output: `070efa2:results/tip-change/splits.txt`):

| Rate, seed | Pooled and sent by courier, p99: before | After | The slowest of all: before | After |
|---|--:|--:|--:|--:|
| 300, 4 | 2.0 | 0.76 | 2.0 | 1.5 |
| 300, 6 | 2.3 | 1.0 | 2.5 | 1.3 |
| 300, 7 | 3.0 | 1.0 | 3.0 | 2.0 |
| 3,000, 6 | not measured | 1.3 | 9.6 | **9.1** |
| 3,000, 4 | not measured | not measured | not measured | **8.1** |

**The goals of 0.7 s and 5 s are missed.** A rescue that is still pooled waits for a handshake and a round trip. At peak, one
that has confirmed on its own side of a tie is as slow as any payment, because only the rival block carries it across, and
that is 4 s of a link. Sending such rescues by courier as soon as a tie is seen was not built.
It was [later](crossing-once.md), and the narrowing of a rival's window was removed.
