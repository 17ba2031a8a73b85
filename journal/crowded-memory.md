# 52 relays in 32 GB

## The problem

At the end of [the rehearsal of 312](rehearsals-with-faults.md) the host of 52 waited for its disk 90% of the time, and 45 of its relays ended a block behind. We first blamed the writes.

**They are near the least already.** A relay must keep its last blocks, to undo them and to serve them, and every output for good.

| For a block of 180,000 transactions and 51 MB | MB | |
|---|--:|---|
| [Its file](block-bytes.md), without the outputs | 39 | Deleted three blocks later |
| The ledger: the outputs, and 16 bytes for each transaction | 15 | Kept |
| The index | 3.6 | Kept |
| Its merges, on average over 14 blocks | 5 | |
| Undo data | 0 | |
| **Written**, with a sync for each MiB | **63** | 1.25 times the block |

That is computed from the formats. `/proc` showed 47 MB for a block of about 130,000. The main loop waits for none of it, and the tip waits only once 192 MiB are unsaved.

**The host's records point to reads.** Until its page cache was full, a block cost it ten seconds of waiting a tenth of the time, and between blocks it waited for nothing. Then the waits began between blocks too, and grew.
The host of 44 wrote 85% as much, and mostly waited a tenth of the time where the other waited all of it. No record counts the reads, so this is inferred.

A host has about 600 MB for each of 52 relays. A relay's heap took 430, and by then its ledger and index took 220, in which its main loop looks up 1,300 coins a second at random. A block on its way to the disk takes 40 more.

## The heap

A throwaway wrapper around the allocator sampled stacks. With a full pool **237 MiB were in use, and 300 resident**. A reorganization of one full block raised the first to 308 for a few seconds, and the second to 415.
[Freed memory is kept for 80 s](cold-caches.md#the-allocator-and-the-compiler), so we tried mimalloc's options. **None is kept.**

The variants ran side by side in one network: a copy of `lab/tools/dense-relays --storm --rate 4500` that gives each seat its own environment, with pools of 75 MvB and one block undone.
Each cell is three relays, and the times are of those without followers, on a busy machine.

| Half a minute after the reorganization | Heap, MiB | Of that in huge pages | Page faults in two minutes | µs/tx |
|---|--:|--:|--:|--:|
| As it is | 409 to 421 | 368 | 4,300 | 15.3, and 14.7 with a follower |
| Purge after 2 s, collect ten times as often, reclaim at most 32 pages | 346 to 349 | 237 | 5,700 | 14.4, 14.6 |
| The same, but reclaim none | 343 to 347 | 243 | 6,500 | 14.3, 14.3 |
| The second row, and split huge pages to purge them | 312 to 318 | 59 | 44,000 | 16.2, 17.1 |

The second row looked free, and was in 3a92355c. **But those runs ended before the old settings' next purge**, and we took the 415 for lasting. This one goes on for three blocks more:

| | Heap 30 s after it, MiB | 90 s | 150 s | Given back in three minutes | µs/tx |
|---|--:|--:|--:|--:|--:|
| **As it is** | 379 to 399 | 349 to 360 | 325 to 339 | 84 | 11.2, 11.2, 11.3 |
| The second row | 351 to 355 | 352 to 357 | 342 to 359 | 121 | 11.8, 12.0, 12.9 |

So the short delay saves 35 MiB for a minute, and costs a twentieth of the CPU. mimalloc splits a huge page that was free, and is partly in use again when it purges.
It costs more on the rehearsals' machines, whose free pages go back to the hypervisor: a fresh GiB took 3.5 s to touch there, and a used one 1.1.

## The kernel's read-ahead

These machines read up to 8 MB ahead. We guessed that each missed coin did that, and it does not: with a tenth to six tenths of a file out of the cache, random lookups read 1.4 to 3.2 times what they needed. Coins in the ledger's order read five times as much.
Lookups now have a descriptor that reads nothing ahead. Blocks keep the other, since peers and reorganizations read them in order, 32 to 1,024 transactions at a time.

## What we did not build

| Option | Why not |
|---|---|
| Drop a block's file from the cache as it is written | It frees 40 MB at most, since the kernel drops the last block first. A wallet's call reads its ancestors there, on the main loop, and a reorganization reads all of it. |
| Keep the last blocks in memory, and write none | 150 MB of heap for 39 of writes. |
| No read-ahead at all, with a block's groups read 256 KiB at a time | Written and thrown away: its callers ask for too little at once. |
| Leave spent outputs out of the ledger | A new format, and this traffic spends under half of them. |

## What is left

52 relays need about 610 MB each after 14 minutes, with heaps of 350 MiB, and more for a minute after a reorganization. So their oldest coins are on the disk. A longer run outgrows the cache at 19 MB a block, whatever the heap.

The next rehearsal, of 424 nodes, had the lookups' own descriptor and the short purge. Over 15 s, the four hosts of 52 that we read waited for the disk at most 24% of the time. One of them missed its cache under 60 times a second for seven minutes, and up to 11,000 times in the last two.
So the cache does run out, and each miss now reads one page. That run cannot tell the two changes apart, and the old purge has not been run there with the new lookups.
