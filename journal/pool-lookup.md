# One word for each entry in the pool's tables

## The problem

A relay with a full pool had three hash tables over it: txids and spent outputs in the pool, and gossip's own table of
the first four bytes of each txid. They took 26 MiB. A search in `hashbrown` waits for three cache misses in a row: the
shard, its control bytes and the entry. The last two addresses are private, so they cannot be prefetched. The tables also
double, and [doubled once more](long-runs.md) in a pool that stayed full, probably to be rid of tombstones.

## What we chose

- **An ordered table** (Amble and Knuth, 1974) of 64-bit words: 24 bits of keyed hash, 12 of a tag and 28 of a slot. Words lie in
  order, at or just after the place that their value suggests. A search usually reads one line, removal leaves no tombstone, and a
  table grows by a fifth. It is under 200 lines, and is tested against a B-tree with a tenth of its keys aimed at three places.
- **Gossip searches the pool's table** (`Pool::with_prefix`). A txid's place depends on its first four bytes alone. Anyone can grind those,
  at 2³² hashes for each transaction. The tag is a keyed hash of the whole txid, so a search by txid passes over such twins
  without reading them. A search by prefix reads them all, as it did before.
- **The intake asks for a package's places** when it queues the package.

## What it gave

Real processes on a busy machine, in one network: six relays without wallets, two of each build, at 3,000 tx/s with a block every
20 s. The builds had frame pointers and no link-time optimization. The table counts the samples of
`perf record -F 4000 -g` in 35 s whose stack has any of these tables, prefetching included (raw: `070efa2:results/pool/lookup.txt`).

| | Samples in two relays | MiB with a full pool |
|---|--:|--:|
| Three `hashbrown` tables (6e67c35) | 738, 788 | 26 |
| Two ordered tables, in 1,024 shards | 692, 706 | 11 to 12 |
| **In 16 shards** | **492, 491** | not measured again |

That is 0.65 µs a transaction in such a build, of about 22. It is too little to see in a relay's whole CPU, which differed by more
from seat to seat.

The second row was our mistake. We had copied the idea of many small shards, so that growth never stalls. But a relay wakes with cold
caches, and finding the shard was then a miss that each prefetch had to wait for. An ordered table grows in one pass through memory, so it
needs few shards. With 16, the code that split a small table went too.

## What did not help

- **Searching the chunk index six ways at a time**, in place of bisection, so that its misses overlap: 406 and 432 samples against 412 to 512.
  It was not kept. The index now costs about as much as both tables.
- **Timing any of this in one process.** `cargo bench -p ferro-pool` moved by a third between runs of one program on that machine.
  It cannot show the prefetch of the next chunks to be evicted either, which is kept on reasoning alone.

## What is left

Of an admission in such a relay, a quarter reads coins from the store, an eighth checks simulated signatures, an eighth is the chunk index and
less than that is the tables. The rest is flat. Under `callgrind` an admission is about 12,700 instructions, with no function over 13%.
The whole admission is a third of a relay without wallets, and the pool's own structures are about half of that. So no change inside the pool can take a
relay from 30 µs to 20.
