# Cold coins

## The problem

The herd's closes spent genesis coins, which a node finds without a read. A real channel was funded long ago.
On a chain of 1,400,000 transactions a close made 4.5 reads at each node, one after another on the main thread. With the page cache emptied a third missed it, and a herd took 2.3 to 2.9 s instead of 1.2.
On a long chain nearly all could miss. At 0.5 ms each, that is an estimated 18 s at the operator and 34 s at every builder.

## The benchmarks

Each of a herd's closes now spends two coins from [transactions of their own](../lab/load/src/channel/funding.rs), and so does every fourth rescue of the hostile benchmark.
They confirm in a shuffled order under seven more blocks, so that no node has their pointers in memory. The kernel is told to forget each node's chain before the herd's block.

**That is still warmer than life.** The chain is short, so neighbours share pages. A chain in which each coin has its own would take 120 MB for each of 44 nodes, and their reads would all share one disk.
A run on many hosts confirms the funding with its first block, and empties no cache.

## Options

| Option | Verdict |
|---|---|
| **A batch of calls waits for [16 threads](../crates/daemon/src/read_ahead.rs) to read its coins** | The main loop then finds them in the store's cache. Fewer than 32 coins are left to it. |
| **What peers send is read beside the main loop, while the disk is slow** | Builders get most of a herd by gossip, so couriers' batches were not enough. Strangers' links get no reads. |
| Always read ahead for peers | Not built. Every relay would look up each ordinary payment twice, with a warm cache. |
| Call the disk slow after 5 ms of waiting in 20 | Dropped unmeasured. A read that loses its core on a crowded host looks the same, and more threads would make that worse. It takes four slow turns in a row. |
| Make the pool's reads asynchronous | Not built. Every verdict would need a state in which it waits, for the same gain. |

## What it gained

    ferro bench --herd 6000 --nodes 6 --builders 2 --rate 100 --blocks 1 --block-interval 6

To stand in for a long chain, a preloaded library made every read of up to 8 KiB sleep for 200 µs. The builds had no LTO, and shared five cores with compilers.

| The closes' p99, s, alternately | Before | Reading ahead |
|---|---|---|
| The slow disk | 14.7, 14.1, 10.7 | **3.0, 3.2, 3.3** |
| Late closes there | 123, 108, 26 | 0, 0, 0 |
| The machine's own disk | 5.1, 2.6, 1.8 | 4.4, 2.3, 2.4 |

An earlier trial, on the chain above with the kernel's read-ahead off, took the last acknowledgement from 2.9, 2.6 and 2.3 s to 1.4, 1.4 and 1.6. With a warm cache it was 1.1 to 1.3 s either way.

## On several hosts

A small hostile run of four hosts refused no close with the funding. It [failed three times in five](shared-hosts.md#a-doubt) for other rescues.

One of those runs showed a fault of the judge. The herd began so late that the next block confirmed it within its ten seconds, and the last check counted every confirmed close as missing. It now asks as the other polls do.

The first version of the funding spent the same genesis coins as the rescues that come before it has confirmed, so those were refused. The test of that run passed anyway, since it asks only that each class arrives.
