# What the fixes cost

Each [bug's page](../bugs/README.md) has the cost of its own fix, and the [changelog](../../CHANGELOG.md) has the changes of format, wire and availability.
This page has what they cost together.

## The final code

33d1d67 and be554db in turn, three times, on 32 otherwise idle cores of a virtual machine. The build's profile is new.

| `ferro bench --hostile` | 33d1d67 | be554db |
|---|---|---|
| The gates | passed, passed, passed | **failed**, passed, **failed** |
| Late ordinary payments, of 730 to 820 | 0, 0, 0 | **6**, 0, **10** |
| Late rescues, of 2,291 | 0, 0, 0 | 0, 0, 0 |
| The worst class's p99 by courier, s | 0.67, 0.38, 0.71 | **1.50, 1.85, 1.27** |
| By gossip alone | 1.21, 0.94, 1.50 | 1.99, 2.47, 1.57 |
| By `sendrawtransaction` | 2.29, 1.58, 1.69 | 2.13, 2.45, 2.84 |
| By courier, but for the reorganization | 0.67, 0.38, 0.71 | 0.47, 0.70, 1.00 |
| Calls with no answer, and wrong answers | none | none |
| A relay's CPU for each transaction, µs | 83, 80, 81 | 88, 89, 92 |
| A builder's | 158, 154, 155 | 175, 168, 160 |
| A relay's mean memory, MiB | 301, 285, 311 | 337, 301, 378 |
| A builder's | 526, 530, 532 | 578, 577, 575 |
| Waits for the host's cores, s | 59, 31, 30 | 5, 95, 236 |

So the fixes cost about a tenth more CPU and memory under attack, and a second more for a rescue during the reorganization. [The late payments](../bugs/rush-under-attack-makes-payments-late.md) are not the host's doing: the run that it delayed least had six.

| `ferro bench --seed 251` | 33d1d67 | be554db |
|---|---|---|
| The gates | all passed | all passed |
| Rescue p99, s | 0.180, 0.179, 0.179 | 0.179, 0.179, 0.179 |
| Ordinary payments' p99, s | 1.01, 0.95, 1.00 | 0.93, 0.96, 1.00 |
| The median acknowledgement, ms | 30, 27, 32 | 27, 24, 28 |
| The slowest | 214, 159, 141 | **456, 622, 733** |
| A relay's CPU for each transaction, µs | 26.9, 24.6, 24.0 | 25.5, 26.8, 26.2 |
| A builder's | 45.5, 43.7, 42.5 | 45.9, 48.6, 47.8 |
| A relay's bytes for each byte | 1.19, 1.19, 1.20 | 1.25, 1.24, 1.24 |
| A builder's | 1.29, 1.27, 1.28 | **1.48, 1.49, 1.49** |
| A relay's mean memory, MiB | 252, 251, 249 | 254, 255, 255 |

When calm, a rescue is as quick as before. A builder pays a tenth more CPU and a sixth more bytes. The slowest acknowledgement was not traced.

These are one run each of `ferro bench-saved --packages 400000 --seconds 10 --rate 200`, on two cores of a busy machine.

| | 33d1d67 | be554db |
|---|--:|--:|
| Packages saved a second, in batches | 25,011 | 17,572 |
| The CPU time of a lone one, µs | 740 | 1,090 |
| From a kill to the first answer, with 402,000 records, s | 2.00 | 2.12 |
| Until the best 1,000 are pooled | 2.52 | 3.21 |
| Peak memory after that start, MiB | 494 | 527 |
| That is, for each record with its share of the pool, bytes | 1,290 | 1,370 |

## On the way there

    ferro bench --hostile

33d1d67 and 5bcf3a1, timed alternately on 32 otherwise idle cores of a virtual machine. 5bcf3a1 has most of the fixes, but not the later ones to gossip and to the
courier's budget. Its [recorded profile](../profile-guided.md) is still that of the old code.

| Three runs, in order | 33d1d67 | 5bcf3a1 |
|---|---|---|
| The worst class's p99 by courier, s | 0.61, 0.93, 0.43 | **1.13, 2.12, 1.18** |
| By gossip alone | 1.71, 1.38, 0.92 | 2.33, 1.96, 1.05 |
| By `sendrawtransaction` | 3.42, 2.33, 2.20 | 5.45, 2.78, 1.76 |
| The p99 by courier during the reorganization | 0.61, 0.33, 0.39 | **1.13, 2.12, 1.18** |
| Rescues that were late, of 2,291 | 0, 0, 0 | 0, 0, 0 |
| Timed ordinary transactions that were late | 4, 0, 0 | 0, 0, 0 |
| Ordinary calls with no answer, of some 270,000 transactions | 0, 0, 0 | **6,684, 6,854, 319** |
| A relay's mean CPU for each transaction, µs | 94, 84, 80 | 90, 108, 68 |
| A builder's | 156, 157, 155 | 171, 170, 153 |
| The flooded builder's growth, MiB | 357, 361, 332 | 334, 328, 357 |
| The gates | **failed**, passed, passed | passed, passed, passed |
| The machine's wait for its host's cores, s | 209, 45, 15 | 327, 281, 54 |

The host was busy, and more so for 5bcf3a1, so most differences prove nothing. Two showed in every run. A rescue by courier takes over a second during the
six-block reorganization, against a goal of 0.5 s. And some ordinary calls get no verdict. The likely cause of both is that a node which is three blocks behind, or
has been stalled for a second, now holds its calls and then answers -28.

Two later commits were timed in the same way, and **failed the gates in every run**. Both still had the old profile.

| Three runs, in order | 33d1d67 | 39380fd | 33d1d67 again | 1038d5b |
|---|---|---|---|---|
| The p99 by courier during the reorganization, s | 0.42, 0.35, 0.31 | **3.39, 1.92, 1.47** | 0.45, 0.37, 0.54 | **3.48, 3.15, 1.87** |
| The worst class's p99 by gossip alone | 1.27, 0.91, 0.85 | 4.12, 2.88, 1.86 | 1.89, 1.35, 2.14 | 3.35, 4.25, 2.48 |
| By `sendrawtransaction` | 1.99, 1.54, 1.51 | 3.94, 3.06, 2.34 | 2.35, 2.36, 2.22 | 3.73, 3.66, 3.51 |
| Rescues that were late | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Timed ordinary transactions that were late, of some 800 | 0, 0, 0 | **21, 2, 15** | 0, 0, 0 | **13, 35, 14** |
| Ordinary calls with no answer | 0, 0, 0 | 0, 0, 0 | 2, 0, 0 | 1, 56, 1 |
| A relay's mean CPU for each transaction, µs | 86, 83, 81 | 94, 92, 94 | 88, 84, 86 | 94, 98, 95 |
| The machine's wait for its host's cores, s | 40, 76, 23 | 203, 31, 204 | 306, 228, 115 | 161, 217, 306 |

The next build is 06f7458 with bd48703, f5cd2a0 and a new profile, which makes three cures for that. It still [fails more often than 33d1d67](../bugs/rush-under-attack-makes-payments-late.md).

| Three runs, in order | 33d1d67 | With the cures |
|---|---|---|
| The worst class's p99 by courier, s | 0.73, 0.43, 0.55 | **1.45, 1.73, 1.49** |
| By gossip alone | 2.02, 1.02, 2.50 | 2.28, 2.13, 1.79 |
| By `sendrawtransaction` | 3.40, 1.94, 3.84 | 2.45, 2.89, 1.99 |
| Rescues that were late | 0, 0, 0 | 0, 0, 0 |
| Timed ordinary transactions that were late, of some 800 | 0, 0, **1** | **8, 6**, 0 |
| Ordinary calls with no answer | 1, 0, 0 | 80, 0, 0 |
| A relay's mean CPU for each transaction, µs | 89, 81, 85 | 88, 90, 90 |
| A builder's | 156, 155, 151 | 162, 166, 170 |
| A relay's mean peak memory, MiB | 297, 290, 293 | 349, 326, 323 |
| The gates | passed, passed, **failed** | **failed, failed**, passed |
| The machine's wait for its host's cores, s | 202, 33, 416 | 295, 65, 150 |

## Starts and memory

    ferro bench-saved --packages 400000 --seconds 10 --rate 200

One run each on a busy machine, so go by the CPU time. The empty starts are five of one builder, until its first answer.

| | 33d1d67 | 999a5e3 |
|---|--:|--:|
| An empty start: the median, ms | 61 | 64 |
| Its memory, MiB | 19 | 21 |
| From a kill to the first answer with 402,000 records, s | 3.50 | 1.77 |
| The CPU time of that, s | 1.61 | 1.63 |
| Peak memory with those records, half of them pooled, MiB | 528 | 547 |
| The same after the restart | 499 | 519 |
| That is, for each record with its share of the pool, bytes | 1,250 | 1,300 |

## The refusals, traced

    ferro bench --hostile --nodes 10 --builders 4 --rate RATE --seconds 10 --program FERRO --history FILE

One run each, on six cores of a machine whose other cores were overloaded. Every -28 in the histories said that the node was several blocks behind: see
[the bug](../bugs/rush-of-blocks-refuses-wallets.md). The load counts such a node as stopped, so the calls that were open there are unanswered too. No run here filled its pools, so none passes the gates.
A *quick* build has no link-time optimization and is much slower, so compare it only with its like.

| Build | Rate | Unanswered | p99 in the reorganization, s: courier, gossip, `sendrawtransaction` | The same before it (`storm`) | Late: rescues, ordinary |
|---|--:|--:|---|---|---|
| 33d1d67 | 3,000 | 1 | 0.41, 1.26, 1.54 | 0.45, 0.80, 0.91 | 0, 0 |
| 999a5e3 | 3,000 | 1,135 | 0.60, 3.13, 3.29 | 0.29, 0.60, 0.70 | 0, 0 |
| 999a5e3, quick | 3,000 | 5,842 | the branches were not ready in time | 0.59, 5.49, 4.52 | 0, 234 |
| A draft with a tip late after 5 s, quick | 3,000 | 6 | 1.28, 14.8, 10.2 | 1.27, 5.42, 2.59 | 19, 214 |
| The same again | 3,000 | 13 | 0.86, never, 13.9 | 0.88, 2.62, 2.54 | 40, 192 |
| A draft with 30 s, quick | 3,000 | 2 | 0.59, 7.85, 8.01 | 0.60, 3.29, 3.39 | 0, 164 |
| 999a5e3, quick | 1,800 | 10,742 | 5.46, 11.2, 5.93 | 0.63, 1.98, 2.02 | 6, 1 |
| The draft with 30 s, quick | 1,800 | 0 | 0.66, 3.33, 4.07 | 0.66, 4.10, 3.01 | 0, 18 |
| 5a62fa6, quick | 1,800 | 0 | 0.60, 2.18, 2.15 | 0.36, 0.66, 0.77 | 0, 10 |
| With full priority when starved, quick, beside another network on the same cores | 1,800 | 4 | 2.60, 14.3, 14.7 | 0.55, 1.69, 1.72 | 17, 175 |
| The same, alone | 1,800 | 4 | 1.21, 5.55, 5.55 | 0.62, 1.36, 1.32 | 0, 139 |

The few calls that the drafts and 33d1d67 left unanswered were broken connections, nearly all at a node whose RPC port is flooded. 
Ordinary payments are late in these runs, and more often than at 999a5e3 at the same rate. That one refused many of them instead, and its builders did not count while they said -28.
Whether shedding or full priority adds to it is not known: the machine's load changed too much between runs.

At full size, 39380fd then **failed** its gates in three runs of three, alternated with 33d1d67, which passed. No call was unanswered and no rescue late, but 21, 2 and 15 of some 800 timed ordinary transactions were.
The p99 by courier in the reorganization was 3.39, 1.92 and 1.47 s, against 0.31 to 0.42. It had full priority for blocks once ticks ran 40 ms late, which is now undone.
These quick builds ran two at a time, with ten or eleven nodes on seven cores each, `--without split-relay,split-flush`:

| Build | Rate | p99 in the reorganization, s | The same before it | Late: rescues, ordinary |
|---|--:|---|---|---|
| Without that priority | 2,100 | 0.33, 0.78, 0.86 | 0.38, 0.57, 0.71 | 0, 0 |
| And without shedding | 2,100 | 0.47, 1.85, 1.08 | 0.24, 0.53, 0.61 | 0, 0 |
| Without that priority | 2,500 | 1.04, 2.28, 2.59 | 0.43, 0.74, 0.82 | 0, 0 |
| With it | 2,500 | 0.83, 2.80, 2.94 | 0.53, 1.29, 1.20 | 0, 34 |
| Without that priority | 3,000 | 2.92, 8.91, 8.87 | 0.94, 3.86, 4.28 | 0, 25 |
| And without shedding | 3,000 | the branches were not ready in time, and three [violations](#what-was-counted-wrong) were counted | 1.98, 5.67, 4.59 | 0, 71 |

## What was counted wrong

The benchmark's `wrong` is the sum of all its violations. One of those is a node that is not on the best tip when stock is taken, which waits only 5 s for that. If the branches are not ready in time,
no block decides between them, and starved relays are still fetching the first six.

The run with three was not kept, so what they were cannot be proved. Two more were made with 1038d5b, ten nodes on four overloaded cores. In both the branches were not ready in time.
They counted 2 and 7, and **all were nodes on another tip**. No verdict was wrong. In the first, the builders were at height 8, and the two relays at 4 and 1. The line that begins `TipsDisagree` or `WrongAnswer` tells the kinds apart.

## The reorganization, traced

    ferro bench --hostile --nodes 10 --builders 4 --rate 1500 --seconds 15 --without KINDS --program FERRO

Release builds on four cores, one run to a row. The *floods* are `door-signatures`, `door-quotes`, `identities`, `bytes`, `empty-records` and `courier-memory`. The runs without attacks had `--seconds 1`.

| Attacks | Build | By courier in the reorganization: p50, p99, s | p99 by gossip, by `sendrawtransaction` | Making the branches, s |
|---|---|---|---|--:|
| None | 33d1d67 | 0.12, 0.13 | 0.26, 0.49 | 15 |
| None | 1038d5b | 0.12, 0.18 | 0.33, 0.57 | 17 |
| Floods | 33d1d67 | 0.39, 0.71 | 1.58, 1.96 | 18 |
| Floods | 1038d5b | 0.45, 1.21 | 5.52, 6.03 | 26 |
| Floods | 33d1d67 | 0.20, 0.39 | 1.00, 0.91 | 19 |
| Floods | 1038d5b | 0.38, 0.94 | 4.46, 3.65 | 26 |

So it takes a shortage of CPU. A client that asked each node for its height every 50 ms was not held once the deciding block had been asked for. In the seven seconds from then, the nodes of the last run used 28% more CPU than those of the one before.
Its relays gave 4,739 payments to the courier, which asked after a parcel 70,715 times and made 7,605 offers, on the links that rescues use. Two thirds of the offers were of what the builder had.

These are at full size, one run to a row, on a machine that had other work. The first three had first call on 24 cores and shared a busy disk, which held acknowledgements for up to 11 s in the third.
The others had first call on 32, and kept their data in memory. *Mended* has [the cure for slow neighbours](../bugs/slow-neighbour-is-taken-for-a-fork.md) and a new profile.

| Cores | Build | By courier in the reorganization: p50, p99, s | Making the branches, s | Late: rescues, ordinary |
|--:|---|---|--:|---|
| 24 | 1038d5b | 0.37, 2.00 | 38 | 0, **7** |
| 24 | 33d1d67 | 0.36, 1.40 | 19 | 0, **10** |
| 24 | Mended | 5.09, 10.2 | 36 | **28, 18** |
| 32 | 33d1d67 | 0.18, 0.34 | 14 | 0, 0 |
| 32 | Mended, at 754b3be | 0.52, 1.82 | 18 | 0, 0 |
| 32 | The same without shedding, refills or the fallback of revived payments | 0.44, 1.25 | 19 | 0, 0 |

## The hostile benchmark after the black-box checks' finds

33d1d67 and 4703fcf in turn, three times, on 32 cores that had no other work of ours. The build's profile was not renewed. The host made both wait at times, most in the first run of the one and the last of the other.

| | 33d1d67 | 4703fcf |
|---|---|---|
| The gates | **failed**, passed, passed | **failed, failed, failed** |
| Late ordinary payments, of 750 to 900 | 16, 0, 0 | 16, 16, 35 |
| Late rescues, of 2,291 | 0, 0, 0 | 0, 0, 2 |
| The worst p99 by courier, s | 1.95, 0.83, 0.59 | 2.10, 1.23, 6.39 |
| Calls with no answer | 0, 0, 0 | 0, 0, 1 |
| A relay's CPU for each transaction, µs | 95, 88, 90 | 96, 94, 101 |
| A relay's mean memory, MiB | 321, 304, 309 | 339, 332, 379 |
| Waits for the host's cores, s | 189, 13, 74 | 56, 27, 264 |

So [the regression](../bugs/rush-under-attack-makes-payments-late.md) is not cured, and these runs are worse than the last. Three of them had exactly 16 late, which suggested one group of payments.

## Which payments are late

    ferro bench --hostile --program FERRO --history FILE

Three runs at full size, with release builds of 96c7375 that logged every offer, request and change of the pool. They had first call on their cores and kept their data in memory. The first had nothing late, so the others were given fewer cores.
The logs also time the payments that the benchmark does not: the table counts all that spend one genesis coin, pay 10 sat/vB or more, and were not replaced.

| | 96c7375 | 96c7375 | With builders that do not shed |
|---|---|---|---|
| Cores | 32 | 22 | 22 |
| The gates | passed | **failed** | **failed** |
| Late rescues | 0 of 2,291 | **5** of 2,291, none by courier | 0 of 2,171 |
| Timed ordinary submissions that were late | 0 of 729 | **21** of 916, one of them a package | **16** of 954 |
| When those were sent | | 1 to 6 s after the deciding block | 8 to 17 s after the six blocks |
| Payments that were late by the logs | 0 of 47,548 | 739 of 54,108 | 960 of 56,816 |
| Of those, from the three relays that sent half of all | | 671 | 887 |
| With the same builder last | | 739, the jammed one | 954, one that nobody attacks |
| The p99 by courier in the reorganization, s | 0.82 | 7.07 | the branches were not ready in time |
| Calls with no answer | 0 | 0 | 70 |

The last run also counted one violation: the builder that was making the rival branch was [on another tip](#what-was-counted-wrong).

The 16 were sent to three relays over eight seconds, among timed payments that were not late, and only one in a burst. Nothing in the workload comes in sixteens. It times one submission in each 100 ms, so the count
says for how long a builder was behind, and it seems to have been chance that it repeated. The benchmark's times were never under those of the logs, and at most 1 s over.

In the second run the slowest builder had the deciding block for 8.5 s before it had switched. Its ticks ran 100 ms late, so it shed gossip and asked for 400 payments a second, where another builder asked for 2,400.
In the third the slowest did not shed, but its queues grew to 790,000 offers.

Two small runs came first, to try the tools. They had ten nodes on three busy cores, `--scale 40 --seconds 15`, and neither the split attacks nor `bytes`, `identities` and `rpc-slots`. Both **failed**.
1149dad at 1,000 tx/s had 14 of 802 rescues late, and none of 596 ordinary submissions. 96c7375 at 1,200 had 5 of 802, and 322 of 841.

## A starved relay

One relay of six nodes shares a core with 22 busy loops, under 3,000 tx/s and a block every 20 s. Its own wallets send 40 tx/s. One run of 80 or 120 s each, with quick builds.

| | Its tip | Its slowest rescue and payment, s |
|---|---|---|
| 999a5e3 | fell further behind with each block, and was at 2 of 5 in the end | 0.7, 3.1 |
| A draft with a tip late after 5 s | had each block within 10 to 15 s | 1.7, 3.1 |
| 5a62fa6 | stood still for the last 45 s, since a block's job had started at low priority | 1.3, 4.5 |
| With full priority when starved, since undone | had each of six blocks within 20 s | 1.6, 2.4 |

## The tests that CI leaves out

- `shape_at_full_size` passed: a relay has 8 to 55 links, and the mean path is 4.1 to 4.4 hops.
- `full_split` **failed**, on a quick build of the last of those. Both rescues by courier confirmed in the first block, but the first by the express path took two. The test allows 4 s
  for a rescue, and a hostile benchmark had the same six cores. With the six cores to itself, the same build passed all six parts.
