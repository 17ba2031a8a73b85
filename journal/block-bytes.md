# Writing a block's bytes once

## The problem

A block of 51 MB took 77 MB of disk. The [ledger](chain-store.md) repeated every output, which is 12 MB, and added 60 bytes to
each transaction, which is 10 MB. The index took the last 4. Saving it walked the transactions three times.

## The options

Only the last was built. The others failed on paper.

| Design | Why not, or why |
|---|---|
| Point the index into the block files, and keep a ledger only for pruned blocks | A coin would cost two more reads, of 5 KB, and hashing a transaction. Coins would be spread over a file for each block, and over three times as much page cache. Pruning would become a second way to write. |
| Leave out outputs that are spent within their block | It saves little, and `getblock` shows spent coins. |
| **Leave the outputs out of the block file** | Coins are read as before, a pruned node gains as much as any other, and the ledger is already kept for ever and never rewritten. |

Each group of 16 transactions in a block file lists its pages in the ledger, and reading joins the two. A block that is stored
without being connected stays whole, and so does a transaction with a data output, which the ledger shortens.

The ledger's 60 bytes became about 16. Neighbouring records share a page, with one checksum, height, position and first flag.
A record has 12 bytes of a keyed hash in place of its txid. We first meant to keep the txid's own first 12 bytes, since the
index's key adds 64 secret bits. But two records in one page are told apart by those bytes alone, and a builder could have
searched for such a pair in 2⁴⁸ steps.

Old stores are read as they are, and carried on in the new format. A test has one. An older program takes a new store for
damaged, and fetches the chain again.

## What it gave

A full block takes 58 MB (`lab/tools/block-cost`, real nodes). That leaves out the merging of the index, which rewrites 3.6 MB of
each block once for every tripling of the chain: every third block shows 69 MB, where it showed 88. The CPU is in
[what a block costs](block-cost.md). Reading a confirmed transaction takes a read of the ledger more, and a `stat` less.

## Reading coins

The larger cost turned out to be between blocks. A relay read the disk 250,000 times a minute for 77,000 coins, at about
2 µs each on cold caches, which is more than the block itself costs. A lookup read a page of each run until it found the
transaction, then the ledger, and then searched the runs again for the coin's flags, which each commit forgot.

    cargo bench -p ferro-bench --bench blocks -- --blocks 12

| Reads of the disk (counted, so exact) | Before the 2nd block | The 6th | The 12th | For the 12th itself |
|---|--:|--:|--:|--:|
| At first | 167,031 | 253,229 | 287,679 | 25,710 |
| A filter for each of the newest runs, and flags kept across commits | 155,963 | 158,321 | 159,867 | 5,576 |
| And the pointers of the last three blocks in memory | 77,596 | 84,130 | 91,772 | 5,092 |

The last row is a close trade. In one network of 12 real nodes with both versions (`lab/tools/compare-nodes`), finding coins fell from
5.8% of the samples to 4.0%, and a relay's main thread from 30.2 to 29.3 µs a transaction, which is near the noise. It took 8 MiB more.
We then got 4 to 8 MiB back by holding a cached coin in 72 bytes instead of 120. It helps only young coins, so we checked
traffic that spends coins of any age, and traffic that defeats the cache of flags:

    cargo bench -p ferro-store --bench chain -- --blocks 12 --bodies --mix MIX --seed 1          # and 2

| Real files, both versions at once | CPU, µs/tx | A txid that is not there, µs | Bytes written/tx | Heap held, MiB |
|---|--:|--:|--:|--:|
| `mature`, b0271ac | 6.1, 5.4 | 2.3, 2.0 | 483 | 18 |
| `mature`, now | 3.5, 3.6 | 0.5, 0.5 | 372 | 15 |
| `scattered`, b0271ac | 4.0, 4.0 | 2.5, 2.5 | 523 | 0.2 |
| `scattered`, now | 1.4, 1.8 | 0.6, 0.8 | 412 | 12 |

A run of more than about ten blocks has no filter, so on a long chain an old coin still costs a read of each large run.

Mapping the files would remove the calls altogether. We did not try it: it needs `unsafe`, a failing disk would kill the node
with a signal instead of an error, and the mapped pages would count as the node's memory.
