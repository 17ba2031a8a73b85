# Tracing a switch

**A switch no longer has a wallet's node read blocks on its main loop, and builders switch sooner. The tail is still there:** of nine runs, `reorg` by courier was over 0.5 s in three, and one run failed its gates.

## The problem

In `ferro bench --hostile` the class `reorg` took up to 1.39 s by courier, and a wallet's node 0.6 s to reply. Each [earlier look](questions-and-revivals.md) used probes that were then thrown away, so no slow run was ever traced.

## What the benchmark now keeps

- With `log = "info,delays=debug"` a node logs each slow step, job, sync and reply. Twice a second it logs each class's time and longest wait, and its loop's wait for a core. The benchmark's nodes have that on, which is a little more work. We did not time it.
- `trace.log` has the poll with which each builder first showed each timed package, and the stalls of the measuring process.
- `lab/tools/slowest` joins those, for a run that failed or had `--keep-logs`.

## What we found, and changed

We ran 12 nodes on five busy cores under `perf`, with 32,000 transactions undone, and took the samples that fell in steps of 6 ms or more. That network was overloaded, so only its CPU times count.

| What the trace showed | What changed | Instead of |
|---|---|---|
| Beyond 64 MiB no undone block stayed in memory. A wallet's node then read all of them on its main loop, 1,024 transactions at a time, to find its records. With large transactions a step took up to 38 ms. | An undone block keeps its txids, at 32 bytes each, and names its coins without a read. | Slices by bytes, which would do the same work. |
| The same limit had the lowest block, which holds most of the transactions, decoded twice. | The lowest blocks stay in memory, up to 64 MiB. | A higher limit, which a relay has no room for. |
| While one peer stayed on an old tip, each new block had all since that tip read again: 37, 47, 68, 96 and 110 ms at one builder. At a starved relay the next block overtook the job, whose result was dropped. | The confirmed set grows by each new block, and a late job counts. | A set for each block, which would make every lookup several. |
| A starved builder prepared its pool for 19 s, with a tenth of its loop. Whatever changed meanwhile was planned again, in a step of 50 ms. | Preparing for a tip that is late counts as catching up. | A class of its own, which [had shown no gain](questions-and-revivals.md#what-failed). |

**None was timed by itself.** In the full benchmark a relay's longest step for the tip is now 10 to 25 ms, and listing costs a node under 45 ms in the 8 s from the order, in eight runs of nine.

## On 32 cores

Release builds ran their own `ferro bench --hostile` alternately. Each cell is a p99 in seconds: by courier, and by `sendrawtransaction`.

| Seed | Program | `reorg` | `revived` | From the order, by courier | Gates | Wait for the host, s |
|---|---|---|---|--:|---|--:|
| 9811 | d8508d99 | 0.37, 1.07 | 0.48, 4.77 | 9.1 | passed | 189 |
| 9811 | new, with slices | 0.32, 0.63 | 0.41, 0.44 | 4.6 | passed | 16 |
| 9812 | d8508d99 | 0.71, 4.71 | 3.93, 5.63 | 10.1 | passed | 101 |
| 9812 | new, with slices | **0.73**, 1.36 | **0.73**, 1.24 | 3.1 | passed | 266 |
| 9813 | d8508d99 | 3.26, 14.8 | 3.29, 3.29 | 10.8 | 15 rescues and 24 payments late | 578 |
| 9813 | new, with slices | 0.46, 0.76 | **2.48**, 1.31 | 4.2 | passed | 7 |
| 9821 | 89897f7c | 0.49, 0.74 | **0.72**, 0.73 | 4.7 | passed | 198 |
| 9822 | with slices | 0.37, 0.49 | **0.55**, 1.09 | 5.5 | passed | 252 |
| 9823 | 89897f7c | **1.05, 1.80** | **0.90, 5.83** | 4.8 | passed | 67 |
| 9824 | with slices | 0.46, 0.77 | 0.48, **2.38** | 2.3 | passed | 14 |
| 9825 | 89897f7c | 0.25, 0.77 | **0.53**, 0.71 | 4.2 | passed | 232 |
| 9826 | with slices | **0.51, 14.8** | **4.68, 2.71** | 9.3 | **1 rescue and 7 payments late** | 480 |

The new program also has every other change since d8508d99, and had the quieter host in two pairs of three. **Only seed 9811 met both 0.5 and 1.5 s in every class.**

## Where the time goes now

| CPU of the mean node in the 8 s from the order, ms, over the nine runs | A builder | A relay |
|---|--:|--:|
| The chain's move | 155 to 200 | 120 to 215 |
| Finding what returns | 275 to 650 | 225 to 490 |
| The loop: the tip and saved packages | 245 to 420 | 240 to 390 |
| The loop: rescues, links and receipts | 595 to 785 | 225 to 305 |
| The loop: carried payments | 605 to 930 | under 45 |
| The loop: gossip and repair | 400 to 860 | 590 to 810 |
| Snapshots, at a low priority | 285 to 675 | |
| **The loop's wait for a core** | **2,570 to 5,310** | **1,310 to 3,230** |

The switch itself is about 0.85 s of CPU at each node, or 40 s for all, and most of it is wanted within three seconds on 24 cores that were busy before. The slowest rescues of the class had these causes.

- **No core.** A builder's loop ran for 16 to 50% of the time. In the run with 1.05 s, the measuring process itself stood still for 0.86 of them.
- **The disk.** A sync took 0.27 to 0.66 s in two runs, while every node was storing blocks and saves took up to 11 s.
- **No wallet's call or parcel waits for the switch to end,** by these traces. A reorganization of this size is one move, and the node serves from the old tip meanwhile.
- **One builder lacked one relay's payments** in the run that failed. That is [an open bug](bugs/late-payments-at-a-reorganization.md).

## What failed

**Sending a builder's batch in slices**, in the commit "Send a builder's batch in slices". On the busy cores gossip had the builders' longest steps, at 20 to 129 ms, and encoding was a part of them. In the full benchmark their longest in the 8 s took 43, 16 and 23 ms with slices, and 23, 27 and 17 without. It was removed.

We had guessed that a reply was held until the chain's store had the new blocks. No trace showed that, and by reading it needs more young ancestors than a record can hold.

## What is left

- **A revived rescue takes over a second in most runs, by some path.** The slowest came from nodes that switched 1.0 to 3.8 s after the first builder. By reading, the early offers wait until no record is due, and a node's own switch makes thousands due. We have not shown that.
- **Steps that are still long.** Gossip's take up to 85 ms at a builder and 72 at a relay, and a page of a pool sync up to 19. On the busy cores a fifth of the first was new huge pages, at about 6 ms each.
- **What does not fit in memory is read twice,** once for the chain and once to find what returns.
- A rescue with one signature still goes to another thread and back at each node, which took up to 45 ms. Verifying the smallest jobs on the loop was not tried.
