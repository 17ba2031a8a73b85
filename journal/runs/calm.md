# The calm benchmark, up to e160449

Everything here was measured on real processes, by the methods of [the lab](../../lab/README.md), on a
32-core AMD EPYC virtual machine that ran nothing else, unless it says otherwise. The pool alone is in
[pool.md](pool.md), and networks of many machines are in [scale.md](scale.md).

## Where it stands

`ferro bench --seed 92`, timed alternately with [the baseline](../baseline.md). Each cell has the three runs
in order. No package was late, and no answer was wrong.

| | Goal | `baseline`, dc12cad | 32049f9 | |
|---|---|---|---|---|
| p99 rescue time, s | ≤ 0.25 | 1.509, 1.301, 1.161 | **0.181, 0.181, 0.181** | met |
| while a block connects | ≤ 0.5 | 2.00, 1.86, 1.71 | 0.27, 0.22, 0.24 | met |
| in a burst of 10,000 tx/s | ≤ 0.5 | 0.76, 0.72, 0.73 | 0.18, 0.18, 0.18 | met |
| The slowest rescue, s | ≤ 10 | 2.09, 1.92, 1.83 | 0.29, 0.23, 0.26 | met |
| p99 of ordinary payments, s | | 1.41, 1.31, 1.20 | 0.87, 0.88, 0.86 | |
| Their median | | 0.56, 0.61, 0.58 | 0.66, 0.64, 0.67 | |
| A relay's CPU, µs a transaction | ≤ 30, toward 20 | 64.0, 56.8, 59.5 | **33.8, 31.3, 28.7** | **missed** |
| A builder's, with the polls | | 74.6, 69.3, 73.2 | 64.5, 60.7, 55.4 | |
| A relay's bytes for each byte accepted | ≤ 1.35 | 1.24, 1.24, 1.24 | 1.27, 1.27, 1.26 | met by the mean |
| The worst relay's | | 1.35, 1.38, 1.37 | **1.38, 1.39, 1.39** | **missed** |
| The largest relay, MiB | | 257, 249, 273 | 319, 323, 321 | |

The floor for p99 is the longest link in the world's table, 0.169 s. The poll that sees it arrive adds up
to 5 ms. The machine's host has other tenants. It kept the processors waiting for 10, 11 and 27 s in all
during the baseline's runs, and for 18, 4 and 8 s during the others.

CPU is a mean over relays with very uneven custom: the one with a quarter of all wallets spends 69 to 80 µs
for each of the network's transactions. The first minute is the cheapest, so
[short runs flatter](../cold-caches.md#why-short-runs-were-cheaper). And no record lives long enough to end,
which once [hid a slower tail](../endings.md).

The last step for CPU, b4cfc0f, mostly lets [payments go in together](../payments-together.md). It was timed
alternately with the baseline, and then with the code before it, by `ferro bench --seed 91`:

| | `baseline` | b4cfc0f | bb22780 | b4cfc0f again |
|---|---|---|---|---|
| p99 rescue time, s | 1.512, 1.210, 1.401 | 0.184, 0.181, 0.185 | 0.203, 0.185, 0.187 | 0.187, 0.186, 0.187 |
| A relay's CPU, µs/tx | 60.2, 53.5, 56.6 | 32.3, 29.1, 31.6 | 37.0, 34.4, 34.4 | 32.5, 31.1, 31.0 |
| p99 of ordinary payments, s | 1.54, 1.20, 1.40 | 0.80, 0.85, 0.87 | 0.85, 0.87, 0.85 | 0.92, 0.90, 1.00 |
| The worst relay's bytes | 1.39, 1.38, 1.37 | 1.42, 1.43, 1.43 | | |

It takes a tenth off a relay, though two of its runs met a quieter host. The median acknowledgement goes from 2 ms to 4,
and ordinary payments' p99 was higher in all three pairs. `rpc.gather_ms=0` turns it off.

## Other conditions

Three runs each at b2c86df, a little before fda93d0, alternately with each other.

| `ferro bench …` | `--scarce` | `--courier off` |
|---|---|---|
| p99 rescue time, s | 0.176, 0.177, 0.177 | 0.233, 0.230, 0.232 |
| while a block connects | 0.18, 0.18, 0.19 | 0.29, 0.27, 0.29 |
| in a burst | 0.18, 0.18, 0.18 | 0.23, 0.23, 0.23 |
| The slowest rescue, s | 0.19, 0.20, 0.20 | 0.36, 0.34, 0.30 |
| p99 of ordinary payments, s | 0.84, 0.84, 0.85 | 0.78, 0.82, 0.78 |
| A relay's CPU, µs a transaction | **53.9, 51.2, 59.0** | **37.0, 34.5, 34.1** |
| A relay's bytes for each byte | **1.65, 1.64, 1.64** | 1.25, 1.25, 1.25 |
| A builder's CPU, µs a transaction | 126, 123, 142 | 62.7, 61.5, 60.5 |
| The largest relay, MiB | 150, 157, 147 | 334, 329, 327 |

- **Scarce blocks miss both cost goals.** Pools are full, and wallets' nodes refuse 73% of what is offered.
  That work is counted, and those transactions are not: for each one offered, a relay spends 14 to 16 µs. The
  extra bytes are mostly [saved packages that return after each block](../cold-caches.md#scarce-blocks).
  On a busy machine, once each, d2bb46b gave 88.6 µs and 1.63 bytes, and the baseline 115 µs and 1.65.
- **Without the courier** a relay reads its links four times as often, which costs CPU.
- **From cold**, with `--set courier.warm_from_start=false`, the 26 rescues at nodes with no open courier link
  took at most 0.42 s (once, at d2bb46b, on a busy machine).
- **The courier costs a builder** nothing that these runs can show, but for one connection for each node
  with a wallet: 47 here, at [11 to 22 KiB](../transport.md) each.
- **A reorganization**, `--blocks 1 --scarce --reorg rushed`, undid 23,139 transactions, and p99 was 0.197 s
  (once, at 278ad51 before a rebase). Of 234 templates fetched during it the slowest took 93 ms, and none was invalid.
  With ten nodes on a machine whose load was 80, the slowest took 350 ms.

## Memory

    ferro net up --dir D --nodes 9 --builders 1 --block-interval 0 &
    (sleep 78; ferro rpc --dir D generatetoaddress 1 bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080) &
    ferro load --dir D --seconds 88 --rate 6000 --burst-rate 0 --no-history

This fills each pool to 75,000,000 vbytes, about 413,000 transactions, and then connects a block of 165,000.
At fda93d0 the relays' peaks were 405, 406 and 407 MiB on average, and **429, 432 and 431 at most**, against a
goal of 450. The pool is not all that grows: a node also remembers each package that its own wallets saved
until it has been confirmed for 144 blocks (then 24), so one that serves a large share of all wallets needs more in a long run.

## The most that one node passes on

Three runs each at fda93d0. Everything arrived. [throughput.md](throughput.md) has the method, overload, and
libp2p's gossipsub.

| `ferro throughput …` | Goal | Passed on, tx/s | p99, s | CPU, µs/tx |
|---|---|---|---|---|
| `--rate 50000 --seconds 10` | ≥ 50,000 | 49,786, 49,913, 49,911 | 0.19, 0.16, 0.18 | 10.7, 12.1, 9.2 |
| `--rate 90000 --seconds 8` | | **89,258, 90,080, 90,105** | 0.23, 0.28, 0.19 | 9.5, 9.6, 8.5 |
| `--rate 30000 --seconds 8 --ecdsa`, on 4 cores | ≥ 20,000 | **30,061, 30,075, 30,063** | 0.19, 0.19, 0.19 | 73, 74, 79 |

Both goals are met, on a machine with cores to spare. On one with a load of 47 to 70, the same commands passed on
24,000 to 29,000 a second, and 13,000 to 17,000 with ECDSA, and the last of the rest took up to 72 s.

## Step by step

48 nodes, of which 8 are builders, 56 s of the calm benchmark's traffic, and one full block. This is a
shortened run, and cheaper than the benchmark.

    ferro net up --dir D --nodes 48 --builders 8 --block-interval 0 --latency world &
    until [ -e D/nodes.json ]; do sleep 0.2; done
    (sleep 48; ferro rpc --dir D generatetoaddress 1 bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080) &
    ferro load --dir D --seconds 56 --no-history --mine-at-end --seed 71

Each step was timed alternately with the baseline, dc12cad, which has no courier and the system's allocator.
The baseline's three runs are under the step's. All thirty passed, and none is left out. Each pair of rows
had a fresh machine, so compare steps by the last column: a relay's median CPU over the baseline's.

| Step | p99, s | Slowest, s | Builder, µs/tx | Relay, µs/tx | Ratio |
|---|--:|--:|--:|--:|--:|
| 3d3ea54: courier, mimalloc, 4 ms of gathering, faster blocks | 0.224, 0.186, 0.209 | 0.43, 0.38, 0.31 | 49.9, 49.3, 47.9 | 33.6, 33.6, 32.3 | **0.69** |
| *baseline* | 1.113, 0.980, 0.966 | 1.73, 1.43, 1.74 | 63.0, 60.6, 55.5 | 51.4, 48.4, 43.9 | |
| 6998501: [a log for saved packages](../saved-log.md), [blocks followed in slices](../tip-change.md) | 0.191, 0.197, 0.195 | 0.35, 0.28, 0.26 | 56.4, 58.3, 59.1 | 34.3, 34.9, 34.2 | **0.67** |
| *baseline* | 1.386, 1.000, 1.129 | 1.71, 1.38, 1.56 | 67.4, 63.8, 64.4 | 54.5, 50.0, 51.5 | |
| dcc766c: [timely wake-ups](../main-loop.md) | 0.183, 0.187, 0.180 | 0.24, 0.24, 0.21 | 56.7, 53.6, 54.4 | 36.0, 33.2, 32.5 | **0.67** |
| *baseline* | 1.537, 1.167, 0.999 | 2.21, 1.55, 1.63 | 68.7, 62.7, 60.5 | 56.9, 49.5, 48.9 | |
| 8a366eb: 12 ms of gathering, and many fixes | 0.187, 0.183, 0.179 | 0.28, 0.23, 0.22 | 62.7, 57.7, 54.7 | 36.2, 33.9, 32.4 | **0.68** |
| *baseline* | 1.011, 0.964, 0.902 | 1.59, 1.54, 1.29 | 59.9, 62.8, 58.2 | 49.9, 49.6, 46.4 | |
| 5afef96: [fewer turns, kept memory, prefetching, fat LTO](../cold-caches.md) | 0.184, 0.179, 0.180 | 0.26, 0.25, 0.22 | 57.1, 51.9, 50.3 | 30.2, 26.7, 25.9 | **0.56** |
| *baseline* | 1.368, 0.985, 0.969 | 1.83, 1.17, 1.22 | 68.0, 58.7, 61.1 | 55.1, 47.9, 47.7 | |

- **Only the first and last steps lowered a relay's mean CPU beyond the noise**, which is 7 to 16% within three
  runs of the baseline. The last took off nearly a fifth, and the p99 of ordinary payments went from 0.74–0.81 s
  to 0.86–0.98. `gather_ms` sets that trade.
- **6998501 and dcc766c shortened the tail**: the slowest rescue went from about 0.4 s to 0.24. The first of them
  also took the busiest relay from 99–104 µs to 89–90.
- **8a366eb shows no gain** in rescue time or CPU. Whatever longer gathering saved, the fixes may have spent.
- **Builders became dearer after the first step**: 0.81 of the baseline's CPU, then 0.91, 0.87, 0.96 and 0.85.
  We have not traced that.

The changes within a step were not timed apart here, and later commits are [above](#where-it-stands). Earlier runs of these steps, with
other seeds and no baseline between them, had some worse tails: a p99 of 0.251 s at 3d3ea54, 0.248 at 6998501,
0.201 at 8a366eb and 0.211 at 5afef96.

## Against size

Real processes, at 3,000 tx/s, with 41 to 48 of them on each machine of 8 cores; one run each.
[scale.md](scale.md) has the commands, the hour-long exit, the simulator's predictions and the runs that went badly.
**12,000 nodes have not been run**, since the machines could not be had.

| Nodes | Machines | | p99 by courier, s | By gossip alone | Over 10 s | Relay, µs/tx | Bytes | MiB |
|--:|--:|---|--:|--:|--:|--:|--:|--:|
| 400 | 9 | calm | 1.03 | 1.51 | 0 | 36.0 | 1.52 | 467 |
| 5,672 | 124 | calm | 1.11 | 1.25 | 0 | 32.4 | 1.46 | 490 |
| 400 | 9 | storm | 1.43 | 2.92 | **6** | 38.2 | 1.86 | 438 |
| 5,672 | 124 | storm | 1.86 | 2.69 | 0 | 35.8 | 1.74 | 531 |

![Rescue time, bytes and CPU at 400 and 5,672 real nodes](real-against-size.svg)

The goal of 1 s is missed at both sizes, because the machines run out of CPU. The simulator, which gives each
node a core, predicts 0.18 s and 0.24 s for the calm.

## Which relay

Announcing at four intervals, pushing to a few peers, pushing along a tree, set reconciliation and the
express path were each built and run on the same traffic, simulated and real, honest and with a fifth
of the relays withholding. [The journal](../relay-design.md) has the tables and the commits.

![Rescue time and bytes of each relay design](relay-designs.svg)

The express path, over announcements every 100 ms, is what ships.

## What is left

- **CPU is about 31 µs, and not near 20.** In a profile of a busy machine, wallets' calls were about 30% of
  it, admitting what peers deliver 20%, the jobs of a block 12%, and offers 8%. Much of that is
  [waiting for memory](../cold-caches.md), and none of our functions has much over 3%.
- **A call at a quiet relay still travels alone**, wakes a thread seven times and pays for a whole sync. At a busy
  one, [payments now go in together](../payments-together.md). In a small network that took 5% off the
  mean relay and a fifth off the busiest, and added 2 to 8 ms to the median reply. The other changes gave at
  most 1% each, and were not kept.
- **A block costs a relay about a second of CPU**, and 77 MB of disk. Neither has been reduced since
  [the first work on it](../block-connection.md).
- **The worst relay receives 1.4 bytes a byte.** Each link brings offers for about half of all transactions,
  so the figure grows with a relay's links.
- **The pool still leaves a block behind in one turn**, of 50 to 100 ms. When the host is slow that
  doubles, and p99 moves toward 0.25 s.
