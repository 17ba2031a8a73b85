# What a block costs, and what it need not

## The problem

A full block cost each relay 0.6 to 1.1 s of CPU and 77 MB of disk. The goals were 0.3 s and 60 MB. We had
[called the profile flat](prepared-tips.md#what-failed-and-what-is-left), and expected to need a design that checks less.

A profile of all threads of three real relays, with the ten seconds before a block taken off the ten after it, said
otherwise. Both merkle trees were 60 ms of 1,060. Nearly all the rest was waiting for memory. A block's transactions lie
scattered over the heap, a relay walked them over a dozen times, and each walk searched tables that are too large for the cache.
We had been [touching 32 transactions at a time](block-connection.md#what-it-costs), which overlaps the misses with each
other but not with the work, and did nothing for the tables.

All figures are real, from a shared virtual machine with a load of 20 to 85 on 32 cores. Rivals ran at the same
time, so compare only within a table. Raw output is in `070efa2:results/block-cost`.

## What we changed

- **Ask for memory ahead.** The walks use the processor's prefetch instruction, 16 transactions ahead. The block's index, the
  matching of short ids and the store's cache use a [table](../crates/chain/src/positions.rs) that can say where a hash
  leads without reading it. A general hash table cannot.
- **Find each parent once.** The index notes which inputs spend the same block. Validation and the store each used to search
  for that, and the store built a table of its own to do so.
- **Hash sixteen merkle nodes side by side,** and a page at a time. One hash is three compressions that wait for each other.
- **[Write each byte once](block-bytes.md),** in one walk.
- **Answer from the block for two more seconds.** Saved packages ask the chain about each of their transactions just after a
  block. Once the block was saved, each such question took up to four reads of the disk.
- **Never sort on the main loop.** Gossip sorted all that a block had confirmed the first time that a peer offered one again,
  and merged the list at each later offer while it grew. It now deals them into 256 heaps, and reads one.

    cargo bench -p ferro-bench --bench blocks -- --blocks 3 --seed 5          # and 6, and 7

| CPU for the third block, ms (one process, optimized without LTO) | b0271ac | eb40bf5 |
|---|--:|--:|
| List the pool, and match short ids | 122, 125, 114 | 53, 58, 68 |
| Validate | 194, 250, 213 | 105, 115, 114 |
| Prepare the pool, and tidy it | 83, 80, 68 | 50, 52, 49 |
| The switch, which is one turn | 6.2, 6.2, 5.4 | 4.0, 4.4, 4.1 |
| Save, and free | 225, 235, 205 | 107, 128, 106 |
| A builder's template, and assembly | 151, 145, 120 | 64, 61, 71 |

Some of the pool's gain is from its new tables, which came in between.

## What we tried and dropped

**Taking the pool's word for coins, fees and locks.** A throwaway patch skipped all of those for pooled transactions, which
bounds what any such design can save. Validation took 67 and 61 ms instead of 104 and 135. The save took 117 and 113 instead
of 103 and 76, since it must still find each spent coin to flag it. So the gain is at most a tenth of a block's cost. Any
defence, such as checking a random sample, would take some of that back, and a bug in the pool would then split the network
where today it only has a block refused. Every node still checks everything but the witnesses itself.

**One walk to hash, index and validate** (0f7e7eb, removed). It took 112 ms against 107, as the mean of nine blocks each. We
had expected to save two walks. Our guess is that separate walks hide their misses behind their own work, and the joined one
has a phase that only waits.

**Writing at a pace.** With 47 neighbours that store a block on the same disk at once, a saved package's sync waits for:

    cargo bench -p ferro-store --bench saved -- --records 1000 --rate 300 --seconds 6 --neighbours 47

| The chain's writes (a throwaway patch, three runs) | p99, ms | The blocks are stored in, s |
|---|--:|--:|
| None | 6, 8, 2 | |
| Synced once for each file | 448, 362, 312 | 0.9 to 1.0 |
| **Synced each MiB** (kept) | 40, 34, 21 | 1.1 to 1.3 |
| That, and a pause of 80 ms after each | 17, 9, 15 | 5.1 to 5.4 |

A pace wins 20 ms where 48 nodes share a disk, and saves no CPU. It would need a signal to hurry for a second block, a waiting
client and a shutdown, and it holds the block in memory for longer. Syncing each MiB already keeps a saved package behind
at most one MiB of each neighbour's.

**Not built.**

| Idea | Why not |
|---|---|
| Let a block leave the pool lazily | The pool's whole part is now about 50 ms, and each transaction must be freed some time. |
| Flush coins rarely | An output is appended once and never rewritten, so a young coin costs no more than an old one. The body needs its bytes anyway. |
| Write transactions as they are admitted | It spreads the write over the minute, but lets whoever replaces or evicts transactions write to our disk. |
| Bypass the page cache | Each saved payment reads its lately confirmed ancestors, on the main loop. |

## What it gave

    lab/tools/block-cost target/release/ferro --blocks 5 --relays 5          # both programs at once

The first run had four blocks, and the first two were of 8b102b1. Each relay here serves a fifth of all wallets.

| A block of 165,000, three runs | e160449 | Now | Goal |
|---|--:|--:|--:|
| A relay's extra CPU in ten seconds, s: the median | 0.62, 0.68, 0.62 | **0.37, 0.39, 0.37** | 0.3 |
| The least; the most | 0.43; 0.95 | 0.22; 0.79 | |
| The builder's median | 0.68, 0.82, 0.62 | 0.42, 0.49, 0.45 | |
| On every node, median s | 1.19, 1.16, 1.28 | 0.83, 0.83, 0.70 | no later |
| Written, MB; with a merge of the index | 77; 88 | 58; **69** | 60 |
| A relay's longest turn, ms | 72 to 366, by the clock | **32**, 9, 10 of CPU | 15 |

**The CPU goal is missed,** at least on so busy a machine. Validation and the save are a quarter each. Matching, the pool and the
saved packages share the rest. Some of it is the virtual machine's: memory that it touches for the first time costs about 5 ms
for each 2 MiB. That added from nothing to 150 ms to a save, through the page cache. In a run that we traced, it was most of every long
turn that had samples. We suspect it of the 19 and 32 ms that two relays had in the first run, and have not shown it.

How many nodes 8 cores can carry while a block connects was not measured, because it needs a quiet machine.
