# Passing a block on before it is whole

## The problem

In half of the runs of `ferro bench --hostile`, six rushed blocks had not reached the other builders after 35 s. With 28 relays on two cores a full block took 20 s to reach the median one,
against a goal of 5. The other goals were 0.15 s of a relay's CPU for a block, and 250 MiB with a full pool.

**The rush is cured. The other three goals are missed.** All builds here are without LTO, and the recorded profile no longer knows the code that moved to `sync`.

## Why the rush was slow

We found these by reading, and changed them together, so none has a figure of its own from real nodes.

- A body was shared among peers only if over 6,144 transactions were missing. A block of filler has about 4,000, so its 30 MB came from one peer, a megabyte for each round trip.
- A builder answered other builders in turn with relays, from two jobs and one rate.
- Nobody could serve a block before it was whole, so every relay beside a builder took all of it from there.

## What we built

| Change | What it gains by itself |
|---|---|
| A *preview*: the outline, and the builder's signature over the hashes of the short ids. Relays pass it on before they match. | A hop takes three crossings of a link in place of seven, and matching is off that path (virtual time). |
| Relays offer each other the checked pages of a heavy body, start at pages of their own, and ask builders for little. | A builder sent 3.2 copies of a 10 MB block to eight relays, which had each fetched their own (virtual time). |
| 48 requests under way, and a body is shared by its bytes. | 23,000 unknown transactions take 7 round trips from one peer, in place of 10. |
| The preview names the block's price, and cheaper lone transactions are not searched. | A builder hashes about a tenth of a full pool, and its clusters. Not timed alone. |
| A reorganization reads again only the pieces that return. | Up to one of its three readings. Not timed alone. |
| The jobs of a relay that lacks one block, or is not ready, do not give way. | See the table below. |

With 14 nodes, nine attacks and cores to spare, the six blocks reached the builders in 3 s and the relays in 6, and the switch took 0.8 s. That was one run.
A relay's block jobs were then 1 s of the 17 that it used. Each relay fetched 17,500 transactions, and no request timed out.

| Where the signed hashes could go | Why not |
|---|---|
| In the coinbase | The ids are keyed by the block's hash, and a client's block would have none. |
| In the stored outline | A peer could strip them, unless the header changed too. |

So previews are kept only in memory, and older blocks still use unsigned ids.

**Sharing had a hole.** A wrong page was blamed only on a peer that had sent all of it. With large transactions no page has one sender, so one liar could spoil every try. Now a wrong page
is asked of one peer, and then compared with its first try.

## A crowded host

    lab/tools/density FERRO --relays 28 --cores 2 --no-wallets --blocks 2 --seed 51     # and 52, 53

The four ran at once, on a machine without AVX-512 whose host took a seventh to a third of its time. **All of them filled the two cores before any block**, so the goal of 0.045 core a relay is missed too.

| | A full block reaches the median relay, s |
|---|--:|
| 070efa2 | 44, 44, 38, 40, 32 |
| Previews and slow gossip | 31 |
| And gossip fetches nothing for 5 s | 42, 45, 35 |
| **And `job_niceness = 0`** | 20, 22, 13, 16, 12, 23 |

Missing figures are blocks during which a relay stopped its reads, or the run's time ended. We had expected most from the pause in gossip. But a relay that has finished competes with the jobs of
those that have not, and had ten times their weight. The default now does what the last row does, for a single block only; it was not measured itself, nor was its cost to the rescues of crowded relays.

Relays lacked about 40% of each block, against 23 to 30% before. Eight of their requests timed out in two blocks, against under one, and 4 to 7% of transactions came twice.
That build had lost the [longer patience](crowded-blocks.md) of a starved node. Requests now wait twice as long as the quickest recent answer took, up to 5 s. This is tested only in virtual time.

## CPU

The same machine, with cores to spare and a full pool: a relay's second full block cost 0.41 to 0.46 s, both before and after. Matching and validating fell from 274 ms to 175. Saving rose from 117 to 190, since
validation no longer warms the coins for it and the ledger's names are now SipHash. No function has over 30 ms.

| Writing 58 MB, three times on a busy machine | ms of CPU |
|---|--:|
| **Synced each MiB** (kept) | 33 to 38 |
| The same, after `fallocate` | 25 to 27 |
| Synced each 4 MiB | 25 to 28 |
| Past the page cache | 11 to 12 |

The third makes saved packages wait longer, and the last makes every node read a reorganization from the disk. We know of no way to 0.15 s that keeps every check and every block.

## Memory

By the allocator's own profiler (`MIMALLOC_PROFILE`), which counts about a tenth less than the pool does itself.

| MiB at the peak | A full pool of 413,000 payments, no wallets | In the rush of `--hostile` |
|---|--:|--:|
| Pooled transactions | 122 | 83 |
| Transactions fetched for blocks | 0 | 81 |
| The pool's entries and clusters; its tables | 32; 12 | 12; 3 |
| The chunk index | 20 | 2 |
| The listing for a block, and its ids | 11 | 2 |
| Gossip, before it was made slow | 11 | 23 |
| The chain's caches and indexes | 1 | 8 |
| **In use** | **209** | **220** |
| Resident | 310 to 350 | about 290; 385 with the reorganization |

The chunk index was half empty, and the listing was of the whole pool. With both mended, four such relays peaked at 321 to 328 MiB, and four of 070efa2 at 337 to 343.
A relay now also fetches half as far ahead in a rush, and keeps one saved block in place of two.

Such a pool is 208 MiB by itself, so 250 leaves 40 for the program, a block and all slack. Giving memory back within a second saved nothing, and doing without huge pages 10 to 20 MiB.
Both together saved 35, but fresh pages are dear in a virtual machine.

## Two faults that were never traced

Neither run was kept, so neither cause is proved.

- **A relay ended on another tip.** We found no wait that cannot end. The benchmark gave tips 5 s, while nodes were 20 to 35 s behind. Its report now gives the height, the branch and the readiness.
- **The new pool differed from the old after a block.** The model had never seen a listing. It now checks the pool's word for every transaction at each block, and hands the pool wrong slots for a third of them. 6,000 histories passed.

## What is left

- Missing transactions still go hop by hop, and their pages are hashed on the main loop.
- Forks are still in `relay`, because gossip reads them.
