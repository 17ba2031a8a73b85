# Where a relay's memory goes

## The problem

A relay with a full pool peaked at 430 MiB, and the goal was 340. All figures are from real processes on a busy machine.

    ferro net up --dir D --nodes 9 --builders 1 --block-interval 0 &
    (sleep 78; ferro rpc --dir D generatetoaddress 1 bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080) &
    ferro load --dir D --seconds 88 --rate 6000 --burst-rate 0 --no-history

## The account

A throwaway wrapper around the allocator noted the stack of one allocation in every 32 KiB, and of all large ones. These are two relays at their peak,
just after the block. The first is from a network of five nodes. The raw samples were not kept.

| MiB | 6e67c35, with 17% of the wallets | 0b48ca5, with 10% |
|---|--:|--:|
| Transactions, with their headers | 179 | 171 |
| Their rounding up to the allocator's size classes | 24 | 8 |
| The pool's entries | 22 | 22 |
| Tables by txid, by spent output and by prefix | 26 | 12 |
| Clusters; the chunk index (12 before the block) | 7; 5 | 7; 5 |
| The chain store's cache | 18 | 7 |
| The log of events | 10 | 10, and since then 4 by arithmetic |
| Saved records of its own wallets | 21 | 19 |
| Gossip's recent and just confirmed transactions | 8 | 8 |
| The block's indexes, and all else | 18 | 16 |
| **In use** | **338** | **285** |
| The program's own pages | 14 | 14 |
| The allocator's slack, with about 8 of the wrapper's own | 58 | 51 |

## What we changed

- **A transaction's header is 96 bytes, not 104.** A payment of one input and two outputs has 222 bytes, so it just missed the size class of 320 and took 384.
- **[Ordered tables](pool-lookup.md)**, and one fewer of them.
- **The log keeps the three commonest events in 24 bytes**, not 72.

The store's cache shrank with other work on blocks.

| Peak MiB of eight relays (raw: `070efa2:results/pool/memory.txt`) | Least | Mean | Most |
|---|--:|--:|--:|
| e160449 | 389 | 408 | 435 |
| Now, two runs | 311, 312 | **343, 343** | **400, 408** |

A relay without wallets went from 344 to 292 or 293. **The goal is missed**: just, by the mean, and by 60 to 68 MiB at the relay that has over a
third of all wallets. Each of its own pooled payments costs it about 500 bytes in [saved records](saved-convergence.md) and events. These runs have one block,
and [long runs](long-runs.md) need more.

## What we did not keep

- **No huge pages** (`MIMALLOC_ALLOW_THP=0`) saves 15 MiB in a relay without wallets. It used 13.3 and 13.6 µs against 11.9 and 12.8, though seats differ by as much.
  A shorter purge delay saved 4. We had expected the slack to have one cause. The allocator's map shows many partly used pages instead, in every size class and thread.
- **An array in place of the hash table of cached records** would take about 8 MiB off the busiest relay here. But it costs 8 bytes for every settled record too,
  which is more than that after 24 blocks. We wrote it and threw it away.
