# The Electrum server's index

A full block has 180,000 transactions and up to 620,000 pairs of a script and a block. The goals were 0.3 s to index one, 20 MB of disk, 2 ms for a history and 5 ms for a proof.
No client says beforehand which scripts it will ask about, so the index has them all.

## Which store

Commit 1604a893 has the program. It writes 16 blocks of 620,000 random keys of 14 bytes, with values of 3, and syncs each. Then it reads 20,000 histories. These are single runs, on four cores of a busy machine.

| Store | First block, ms | Last four, ms | Written in all, MB | On disk, MiB | Read, p99 | Build |
|---|--:|--:|--:|--:|--:|--:|
| **fjall 3.1, a sorted table for each block** | 155 | **117 to 162** | **557** | 357 | 114 µs | 12 s |
| fjall, a batch of inserts | 367 | 346 to 595 | 700 | 252 | 62 µs | |
| LMDB (heed 0.22) | 189 | 394 to 612 | 3,618 | 1,075 | 6 µs | under 4 s |
| SQLite (rusqlite 0.44) | 426 | 1,277 to 1,516 | 4,307 | 485 | 6 µs | 63 s |
| redb 5.0 | 425 | 1,265 to 1,623 | 2,569 | 561 | 4 µs | 10 s |

Random keys touch every page of a B-tree, so the last three rewrite the whole index for each block, and were still slowing down. Their reads are twenty times quicker, which nobody would notice.
RocksDB was not tried: it is of fjall's kind, and a long build in C++. fjall brings one new licence, 0BSD.

Its 357 MiB were a surprise, and we took them for the cost of a row. They were merged tables, which fjall deletes only at its next merge or flush, and a store that only ingests never flushes.
A write to a second keyspace after each merge causes a flush. That alone took the benchmark from 27.7 MB a block to 16.9.

## What a row is

- **Ten bytes of a keyed hash of the script, the block's serial, and positions of three bytes.** With eight, one script in eight million would share another's history after ten years at peak. The key is secret, so nobody can seek a collision.
- **A serial, and not a height.** To undo a block by height, one needs its scripts again, from a node that may not have the block, or from undo data as large as the rows. Here each indexed block gets the next number, and the chain
  is a short list of runs of those. A reorganization rewrites that list. Undone rows stay as garbage, a block's worth for each that is undone. Nothing is numbered across blocks, which is what overflows in electrs.
- **No amounts.** They would add about five bytes to a row of twenty, and a spend would have to name its output. Balances are worked out from the transactions, which the node has. LDK, BDK and Electrum never ask for one while they sync.
- **The node says what an input spends.** It has that in its ledger. Indexing spends by outpoint would have cost a fetch of every transaction for each history.

## Proofs

Txids are kept in pages of 128, with each page's root. A proof hashes one page and the 1,400 roots, and not the block. The position of a txid is found by scanning two keyed bytes for each, which are 360 kB.
A sorted table of them would have been 900 kB. The server checks every block's txids against its header while it makes the roots.

## Kills and damage

A batch of blocks, with the new chain, is one ingested table, so there is no order of writes to get wrong. A damaged index makes the server start afresh. The salt is kept twice, since a wrong one would empty every history and look sound.
Of 75 damaged files in a separate check, none gave a short history. A lost version file stopped every start, until that too counted as damage.

## What is left

- The longest run is of minutes. At peak a year is 9 TB in 140,000 tables, and fjall lists them all in one file that it rewrites at each change.
- `l0_table_count` and `compact` are hidden in fjall's documentation, so an upgrade may move them.
- A proof under a checkpoint reads every header below it.
