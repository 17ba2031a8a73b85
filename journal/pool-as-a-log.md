# The pool as a log, which it did not become

**Problem.** 52 relays must share eight cores. A model that kept its pool as a log took 3.7 µs for each transaction, blocks included, where a relay took 11 to 13. We profiled a relay to take the largest pieces of that model first.

## The profile

    lab/tools/dense-relays --dense 10-11 --rest 12-13 --relays 7 --builders 1 --wallets 1 FERRO

This is a calm minute of a release build of 1ee094e6, at 11 µs. Samples were laid to stages by their inlined frames, so the shares are rough.

| Stage | Share |
|---|--:|
| Expanding, hashing and allocating transactions | 15% |
| Simulated signatures | 10% |
| Reading coins, with the kernel | 13% |
| The index of chunks | 7% |
| The rest of admission: rules, tables and clusters | 15% |
| The feed, and encoding for followers | 9% |
| A block: matching 3%, validation 4%, the pool 3%, saving 5% | 15% |
| Links, copies, the loop and the rest | 16% |

We had expected the block to come first. It is a seventh, in five parts, so hashing came first. In the storm, real signatures add a quarter. In one process, an admission cost 5.2 µs while the pool had room. Once it was full, each cost 7.4 with the evictions and refusals between.

## The index of chunks

An insertion asked for a whole page of 3 KB, and shifted half of it. Now [keys stay where they are put](../crates/pool/src/graph/page.rs), and a list of 512 bytes gives their order, with 24 bits of each feerate. Pages are found by the same hints. The page is asked for as soon as the fee is known.

    cargo bench -p ferro-bench --bench blocks -- --blocks 3 --seed 10      # and 11, and 13

| Admission, µs; three programs on one core | Seed 10 | 11 | 13 |
|---|--:|--:|--:|
| With [hashing in vectors](sixteen-at-a-time.md) | 5.39 | 5.22 | 5.32 |
| And the hints | 5.25 | 5.05 | 5.26 |
| And the early prefetch, with five repeated or needless steps left out | 5.07 | 4.85 | 5.08 |

The hints gain about a sixth of the index's cost, where we had expected half. Fees are whole numbers and most payments have one size, so feerates tie exactly, and a tie must read a key. The index takes a sixth more memory, which is 2 MiB.

## On real nodes

    lab/tools/dense-relays --dense 10-11 --rest 12-13 --relays 5 --builders 1 --wallets 1 --seed 3 BEFORE AFTER      # and 4

One program is 1ee094e6, and the other adds only the hashing and the above. Neither had LTO or a compiler profile. The machine had four times more work than cores, and the traffic fell short of 3,000 a second.

| A relay: before; after | tx/s | µs for each | Peak MiB |
|---|--:|--:|--:|
| Seed 3 | 2,380; 2,419 | 18.9; 16.8 | 195; 211 |
| Seed 4 | 1,827; 1,867 | 18.2; 16.9 | 157; 159 |

So a relay gains 7 to 11%. The first run's 16 MiB were not traced. The second did not repeat them, nor did the benchmark of blocks, at 307 MiB before and 306 after.

The pool's model passes. In two histories of that benchmark, of three and four minutes, with evictions and a reorganization, both programs admitted, confirmed and kept the same numbers, and made blocks of the same length.

## What lost

**Listing the pool for a block by walking that index**, down to the builder's price, in place of a scan that takes every transaction with a relative. It is the commit "List the chunks that a block may hold, best first", which the next reverts. Two programs shared a core, with three seeds for the full block.

| Listing and matching, ms | The scan | The walk |
|---|--:|--:|
| 165,000 of 377,000 | 52 to 62 | 44 to 54 |
| 4,000 of 412,000 | 29 | 1.3 |
| 165,000, with no price | 79 | 87 to 91 |

It saves a fortieth of a full block's cost. But a branch's blocks, and those that a node fetches late, have no price, and those come when time is shortest. It would also download each parent whose child pays less here than at the builder. The benchmark's relay gets no preview, which we found only now, so its figures for matching are those of the last row.

**Inlining libsecp256k1's multiplication**, by the C compiler's limits, with and without BMI2. Three programs on one core took 59.5 to 60.7 µs for a signature, and then 66.7 to 67.4.

## The storm on hosts of 52

[The run of 7,404](run-of-7404.md#a-relays-cost) blamed the rebuilding of clusters, and fresh pages. Four real hosts of 52 relays were then profiled in the storm.

| Share of a host, % | Between blocks | At the herd's block | At the reorganization |
|---|--:|--:|--:|
| Real signatures, about | 17 | 14 | 48 |
| Admission; swapping clusters in | 4; 1.6 | 1.6; 0.7 | 0.3; 0.1 |
| The allocator's three dearest functions | 3 | 2.5 | 1 |
| Zeroing fresh pages | 0.4 | 6 | 2 |

**Rebuilding once a batch would gain little.** A cluster that is joined has 2.6 members on average, and most of the time of a swap is the index's cache misses. So we changed the index.

- **A chunk that comes back as it was stays where it is**, and the pages of the others are asked for together. Leaving them alone [had once shown no gain](pool-memory.md#what-did-not-help), by the clock.
- **The newest chunk waits beside the pages** until the next one comes, so that its page has time to arrive. Every walk merges it in.

A throwaway program replayed five minutes of the peak workload into a full pool, with blocks. Three builds shared a core, on a machine with four times more work than cores, and `perf` counted.

| ms in the graph; in all of the pool | Seed 2 | Seed 1 | Seed 2 again |
|---|--:|--:|--:|
| e2247589 | 1,330; 3,115 | 1,296; 2,937 | 1,448; 3,541 |
| Unchanged chunks stay | 1,149; 2,797 | 1,141; 2,902 | 1,241; 3,137 |
| And the newest waits | 1,018; 2,774 | 979; 2,625 | 1,109; 3,125 |

Each takes an eighth off the graph, and both a ninth off the pool. All three ended with pools of the same count and fees.

**On real nodes the gain is within the noise.** Nine relays shared one core, each fed by a builder, with two builds in alternate seats. They took 12.8 to 13.7 µs a transaction before, and 12.9 to 13.2 after, which is 1% less in the mean.
The pool's own samples did not fall there. The newer build, which had seven other commits too, peaked 12 MiB higher. That was not traced.

The model ran with `FERRO_EFFORT=20`, and one of its 24,000 histories failed, as it does without these changes. In seed 5860 the test bumps a valid transaction by the recipe of a forged twin, and the pool rightly refuses the bump.

**The rest lost.** A relay's figures are from that arrangement of nine.

| Tried | Result |
|---|---|
| Asking for a batch's pooled parents and their clusters ahead | An admission took 6.60 and 6.74 µs, against 6.25 and 6.57. Every input pays for the few that have one. |
| Freeing a block's transactions in the order of their addresses | 7% off the allocator, which is 0.3% of a relay. |
| jemalloc, with huge pages | 15.2 µs a transaction against 15.0, and 9 MiB less. Its own functions took a third less, and others more. |
| jemalloc as it comes, on relays without a feed | 27.3 to 28.1 µs, against 22.6 and 23.5 with huge pages, and 22 MiB less. |
| Never giving memory back | 8.2 µs against 8.3, where seats differ by 0.4, and 9 MiB more. Zeroing did not fall in two blocks. Over six it fell by about 30 ms a block. |
| libsecp256k1 as in `secp256k1-sys` 0.14.1, which inlines its multiplication | 41.5 to 43.2 µs a signature, against 42.1 and 43.2. BMI2 did not help either. |

So our guess about fresh pages was wrong too: **they are mostly the heap's growth**, and not memory that was given back. The same hosts spent 0.1% on zeroing at a later block.
Remembering parsed keys would take 8% off the lab's signatures, but only because they all have one key, so we did not.

The signatures at the reorganization are those of blocks whose transactions the relays had fallen too far behind to pool. We think that they are the herd's, whose 30,000 take a host of 52 about 12 s wherever they are checked.

## What was not built

**The log, and the block in one walk.** A full block takes about 350 ms. Saving is 145, validation 85, matching 55, and the main loop 65, in slices of at most 9. Hashing and writing would stay. The walks that one walk would save cost 5 to 8 ms each, because each already asks for its memory ahead. The log needs a new store and a new `Tx` at once, and the model lacks eviction, replacement and reorganization. So relays stay at well over twice the model's cost, and their memory has not fallen.

**A quicker reorganization.** Undoing six blocks of 20,646 transactions in all, beside a pool of 411,000, took 0.10 s of CPU, and 5 ms at once on the main loop. So when a builder needs seconds for that, it is waiting for blocks or for a core.

    cargo bench -p ferro-bench --bench blocks -- --blocks 6 --block-vbytes 600000 --undo
