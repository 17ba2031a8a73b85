# Where the coins are kept

## The problem

At peak every node connects 180,000 transactions a minute. For each it must find the coins, on the main
loop, find them again for the block, and write the result. It must also remember where every txid is, for
ever, because a saved package's state is worked out from that. We allowed 6 µs and 60 MiB for all of it,
and the memory must not grow with the chain.

All figures are from real files that fit in the page cache, on a shared machine that was busy. That
matters: our first version took 1.9 µs when the machine was quiet and 4.0 when it was not. So compare
only within a table. Each cell lists three seeds. CPU includes the kernel and background threads.

## What was tried

We expected to use an existing store. Each rival got one sorted batch for each block (bulk ingestion,
for fjall), 32 MiB of cache and a bitmap for the genesis coins. They are at 57d479b, and were removed in
68e1789.

    cargo bench -p ferro-store --bench chain -- --blocks 8 --store STORE --seed N

| Store | CPU, µs/tx | Bytes written/tx | Heap, MiB: held + in a commit |
|---|---|---|---|
| redb, a record for each output | 15.6, 15.4, 15.3 | 1,500 | 34 + 111 |
| redb, one for each transaction | 10.2, 9.9, 9.8 | 950 | 34 + 55 |
| fjall, each output | 9.8, 9.0, 10.0 | 301 | 34 + 111 |
| fjall, each transaction | 7.9, 8.2, 9.1 | 227 | 34 + 55 |
| A ledger and sorted runs (chosen) | 4.0, 4.2, 4.0 | 184 | 1 + 12 |

Random keys make a B-tree rewrite most of its pages with every block. fjall first took 26 µs, in one run
with its default filters; the table has them partitioned. The rivals' memory in a commit is mostly our
plain batch, which could be made smaller.

fjall was within reach, and two things in the source of its `lsm-tree` 3.1 settled it. It holds the lock
that readers take while it syncs a new version, so the main loop would wait on a disk that 47 neighbours
are flooding. And recovery does not check the list of tables against its checksum.

## Why ours is cheaper

An output never changes but for one bit, so outputs are appended once and never moved, and the bits are
kept apart, 63 to a word. The genesis coins are just the first 2³² bits. What gets merged again and again
is then 16 bytes for each transaction, not 120. The keys are a keyed hash, so they are even, so a key
gives its page by multiplication: a run needs no tree, no filter and no memory. Spent outputs stay
readable, which makes undo data unnecessary.

## The same coin, three times

The traffic above spends mostly genesis coins, which flattered everyone. With `--mix mature`, where all
spend old outputs, ours took 14 µs: admission, validation and the commit each read the same coin from
the files. A cache that lasts from one commit to the next (a08ffdb) leaves one read.

    cargo bench -p ferro-store --bench chain -- --blocks 12 --mix mature --seed N

| | CPU, µs/tx |
|---|---|
| fjall, each transaction | 29.4, 29.5, 27.5 |
| Ours, no cache of outputs | 14.2, 15.3, 13.9 |
| With it, for 18 MiB (chosen) | 8.3, 8.4, 8.0 |
| With it, and pages of 512 bytes instead of 1,024 | 7.4, 8.7, 8.3 |

The profile's top line for the store was the kernel copying pages out, so we guessed that smaller pages
would help. They made no difference that we could see.

## Where it stands

    cargo bench -p ferro-store --bench chain -- OPTIONS

| Options | CPU, µs/tx | A txid that is not there, µs | Heap, MiB |
|---|---|---|---|
| `--blocks 8` | 2.5, 2.7, 2.5 | 2.2 | 19 + 12 |
| `--blocks 8 --bodies` | 3.0, 3.0, 3.0 | 2.4 | 19 + 12 |
| `--blocks 8 --mix scattered` | 4.2, 4.9, 4.3 | 2.5 | 0.2 + 21 |
| `--blocks 60`, an hour at peak (one run) | 4.0 | 4.7 | 18 + 18 |

It opened in under 6 ms, except for 49 ms after the hour.

## What remains

- The mature mix is still over the 6 µs, on a busy machine.
- A lookup reads one page from each run, about log₃ of the number of blocks. Once the index outgrows the
  page cache those are real disk reads, on the main loop. That has not been measured.
- Pruning deletes blocks but not the ledger, which with its index keeps most of the 184 bytes written
  for each transaction. Dropping spent outputs from it would need a compaction that is not built.
- Any damage costs the whole store, which is fetched again at the next start. The node stops at once,
  unless it was only reading a block for a peer or a client.
  Damage to one block could be repaired more cheaply. A network of one node has nobody to fetch from.
