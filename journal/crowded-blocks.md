# Blocks on a crowded machine

## The problem

Two goals wait on blocks. Under `ferro bench --hostile` the machine runs out of cores while six blocks are rushed and undone. And with
over 50 relays on 8 cores, the slowest rescues are those that meet a block. [Earlier work](block-cost.md) had measured one block at
a few relays. This time we profiled whole machines (`perf record -a`), kernel included. All figures are real, from one virtual
machine of 32 cores on which other work ran at a lower priority. Raw output is in `070efa2:results/crowded-blocks`.

## Where the time went

| One full block at one of 56 relays on 8 cores, edc33df | ms |
|---|--:|
| The kernel clears memory that the virtual machine has never touched: page cache; heap | 114; 79 |
| Indexing and validating, with coins and the tree of txids | about 140 |
| Saving, without the first row | about 80 |
| Matching, with the tree of wtxids | about 45 |
| The main loop: the pool; looking for saved records; gossip and the rest | about 45; 30; 40 |

A third is the price of fresh memory, which differs from run to run. In the next run the page cache's part was gone, probably because the host had
kept the pages. The rest is mostly waiting for memory, and no line of code has over 20 ms.

The hostile benchmark's six blocks are another load: 85,000 transactions of 2 kB on average. In its 20 busiest seconds the relays' jobs took 36 s
of CPU, and their main loops about 85 s more than usual. Most of that is gossip, fetching the blocks and refilling the pools.
**The builders' jobs took 45 s, and 27 of them were SHA-256.** They served blocks from the disk, and each transaction that is read was hashed twice.
An answer ends at 48 KiB, but they read 32 transactions for it, of which it used seven.

## What we changed

- **A stored transaction of 1 KiB or more has its ids beside it,** and a request reads only what its answer can hold. The builders'
  jobs fell from 45 s to 13 (one run each). Short transactions are stored as before, since ids would add a fifth to a block.
- **The store undoes a block without reading it.** A block's flags are consecutive, so the number of each transaction's outputs is enough.
  For six full blocks that job fell from 3.4 s to 1.0 (`cargo bench -p ferro-bench --bench blocks -- --blocks 6 --seed 5 --undo`, one process).
  The whole reorganization still takes a relay 7 s, from 9.7.
- **A relay saves a block at a lower priority than it validates one.** Before, the first nodes' saves competed with the last nodes' tips.
  A builder does not, because its clients wait for the save. Nor does a node with several blocks to save.
- **The main loop never waits for a job that reads coins.** They shared mutexes, and a job of low priority can lose its core while it holds one.
  A shard of the cache that is in use now counts as empty. We found this by reading, and did not measure it alone.
- **A node with few open records looks them up in the block,** and not the block in them. That takes 21 ms off the main loop.
- **An insertion into the chunk index asks for its whole page at once.** It used to wait for memory three times there. In the crowded relays it
  fell from 0.80 to 0.62 µs a transaction.

## What it gave

    lab/tools/density FERRO --relays 56 --set job_niceness=5          # and 72

The relays are confined to 8 cores, and all of them serve wallets. Four builders and the load have the other 24. Links are delayed as across the
world. There are three blocks, so pools never fill. Each column is one run.

| | 56 relays, edc33df | 56, e4ac200 | 72, edc33df | 72, 18163d1 |
|---|--:|--:|--:|--:|
| Rescues by courier while a block connects, p99 s | 0.272 | 0.236 | 0.396 | 0.326 |
| The slowest, s | 0.41 | 0.27 | 0.59 | 0.51 |
| The block is on every relay, s | 6.4, 7.4, 7.7 | 5.7, 6.5, 5.6 | 10.8, 12.9, 13.2 | 12.9, 10.9, 15.0 |
| A relay's extra CPU for it, s | 0.45, 0.64, 0.58 | 0.34, 0.58, 0.51 | 0.55, 0.60, 0.50 | 0.52, 0.59, 0.72 |

Rescues are a little quicker, and under 0.4 s at 72 relays, though over three blocks and not ten. The last column also has other work on gossip and
the main loop. **At 72 the block came no sooner and cost no less,** and we had expected the lower priority of the save to bring the tips forward.

With cores to spare (`lab/tools/block-cost FERRO --blocks 3 --relays 5`, both programs at once) nothing changed that we can tell from noise. A relay's median extra CPU was
0.48 s for both, and the block was everywhere in 0.55 to 0.63 s. The relays' longest turns were 8 to 14 ms before, and 8 to 10 after.

## A machine with no CPU to spare

A rehearsal on many machines found relays that were minutes behind a block. Fourteen relays on one core show the same. We logged each stage.
On such a node a round trip takes over 2 s, because its own sockets lie unread. So every request for a piece of the block timed out, and went to a second
peer. Peers with a timeout are also left out when a download is shared. And the pool's preparation, a twentieth of a second of work, took 6 s, since it had
one slice in each of few turns.

Gossip already measures a node's own lateness, as its [grace](short-of-cpu.md). Block requests now wait three times that longer, and the pool
prepares up to four slices at once. A peer cannot raise the grace, except by work that it is charged for.

| `lab/tools/density --relays 14 --cores 1`, with the block at 45 s; both at once, one run | Before | 18163d1 |
|---|--:|--:|
| From the header to the tip, median s | 17.5 | 12.3 |
| The slowest relay, s | 84 | 47 |
| Its timeouts; the transactions that it fetched | 36; 36,987 | 8; 15 |

The slowest relay also lacked 9,600 of the block's transactions in the first run, and hardly any in the second, so part of that gain is luck.
Such a machine still breaks the ten seconds sooner or later: the second run's slowest rescue took 7.6 s at the next block, which the first never reached.

## What we tried and dropped

- **Sixteen merkle hashes in the lanes of AVX-512** (38e663e, removed in b538a7c). A node of the tree took 49 ns instead of 94, in a throwaway
  benchmark. That is 15 ms of a block's 400, for a dependency and 100 lines of our own SHA-256 in the code that decides validity.
- **Giving every open record a look,** in place of reading the block (0fad872, replaced in 26c07a4). With that path forced on, a test failed.
  Waiting records were offered in the order of their slots, so the worst could take the pool's room.
- **Asking for the chunk index's page before the signature is checked,** and pages of 64 keys. In a throwaway benchmark with cold caches the first saved
  under 0.2 µs more, and the second nothing.
- **Other delays before the allocator gives memory back.** With 1 s, 80 s and never, three relays each ended at 352, 369 and 370 MiB, and their CPU for a
  block differed by less than the noise.
- **Another store** was not tried. The coins are [already a log and a hash index](chain-store.md), and not a B-tree.
- **Writing past the page cache** failed on paper again. It would save the first row's 114 ms, but six undone blocks would then be read
  from the disk by every node at once.

## What is left

**A block costs about what it did, and the goal of 0.3 s is missed.** It still writes 58 MB, and 69 for every third. A relay's memory is unchanged. The allocator's own profiler (`MIMALLOC_PROFILE`) found 246 MiB
in use at a busy relay between blocks: 123 of transactions, 39 of the pool's tables, 56 for its wallets' saved records, and 11 of the store's caches.
The rest of its 350 to 400 is the high-water mark of the minute, and the allocator's slack.
