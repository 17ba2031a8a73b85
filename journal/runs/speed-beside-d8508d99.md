# Speed beside d8508d99

**A builder's `need` is 0.74 of d8508d99's, and misses 0.65.** Under attack the worst p99 of five seeds fell from 1.99 to 0.57 s by courier, and from 3.82 to 2.27 s by `sendrawtransaction`. Those miss 0.5 and 1.5. **One of our five runs failed its gates, and none of d8508d99's did.**

## The method

Release builds of d8508d99 and of 810a18a9 with a fresh profile ran alternately on a quiet machine of 32 cores, with no warm-up. Each run was these two commands, and none was repeated or left out.

    taskset -c 4-7 lab/tools/saturated-builder FERRO THRONG --seconds 30 5 12 --load="--seed SEED"
    FERRO bench --hostile --seed SEED

The first had a network namespace of its own and 20,000 open files. Its script and throng were the new ones for both sides, and each side ran its own benchmark. The wait for the host is that of all cores, over both commands.

## A builder

`need` is the part of a core that the main thread used in the first 30 s. The other cells are cores from 10 to 20 s, and from 20 to 30 s. The rig's verdict means nothing with so short a squeeze: d8508d99 failed it five times, and the new build passed five times.

| Seed | Program | `need` | Main | Links | All | Wait for the host, s |
|---|---|--:|---|---|---|--:|
| 9921 | d8508d99 | 0.22 | 0.24, 0.22 | 0.20, 0.20 | 0.45, 0.43 | 136 |
| 9921 | new | 0.14 | 0.17, 0.14 | 0.20, 0.20 | 0.38, 0.35 | 7 |
| 9922 | d8508d99 | 0.17 | 0.16, 0.18 | 0.14, 0.17 | 0.31, 0.36 | 41 |
| 9922 | new | 0.14 | 0.14, 0.15 | 0.17, 0.20 | 0.32, 0.36 | 317 |
| 9923 | d8508d99 | 0.20 | 0.19, 0.25 | 0.16, 0.22 | 0.36, 0.48 | 70 |
| 9923 | new | 0.14 | 0.14, 0.16 | 0.18, 0.22 | 0.33, 0.40 | 35 |
| 9924 | d8508d99 | 0.19 | 0.18, 0.22 | 0.16, 0.20 | 0.35, 0.43 | 101 |
| 9924 | new | 0.14 | 0.14, 0.16 | 0.17, 0.21 | 0.32, 0.39 | 6 |
| 9925 | d8508d99 | 0.19 | 0.19, 0.21 | 0.17, 0.19 | 0.37, 0.41 | 41 |
| 9925 | new | 0.13 | 0.13, 0.13 | 0.16, 0.18 | 0.31, 0.32 | 12 |

**The medians of `need` are 0.19 and 0.14, a ratio of 0.74.** The rig prints two digits, so that is between 0.69 and 0.78. The links' thread gained nothing, with medians of 0.18 and 0.19, and the whole process is at 0.91.

## Under attack

Each cell is a p99 in seconds. A class has three: by courier, by gossip alone, and by `sendrawtransaction`.

| Seed | Program | Worst by courier | By gossip | By `sendrawtransaction` | `reorg` | `revived` | From the order, by courier | Gates |
|---|---|--:|--:|--:|---|---|--:|---|
| 9921 | d8508d99 | 0.517, `jammed` | 1.77, `one-peer` | 3.82 | 0.407, 0.448, 1.32 | 0.458, 0.865, 3.82 | 5.03 | passed |
| 9921 | new | **0.569** | 0.799 | 0.832 | 0.569, 0.740, 0.832 | 0.323, 0.799, 0.474 | 2.00 | passed |
| 9922 | d8508d99 | 1.99 | 2.02 | 2.25 | 1.99, 2.02, 2.25 | 1.31, 1.31, 1.79 | 4.74 | passed |
| 9922 | new | **0.538** | 0.754 | 1.03 | 0.538, 0.508, 1.03 | 0.419, 0.754, 0.928 | 3.15 | **1 of 686 payments late** |
| 9923 | d8508d99 | 0.429 | 0.629 | 0.458 | 0.261, 0.383, 0.458 | 0.429, 0.629, 0.454 | 3.61 | passed |
| 9923 | new | 0.493 | 0.894 | 0.651 | 0.337, 0.327, 0.621 | 0.493, 0.894, 0.651 | 3.43 | passed |
| 9924 | d8508d99 | 0.786 | 1.13 | 3.09 | 0.786, 0.779, 1.19 | 0.525, 1.13, 3.09 | 7.81 | passed |
| 9924 | new | 0.436 | 0.616 | **2.27** | 0.436, 0.557, 2.27 | 0.421, 0.616, 1.20 | 5.18 | passed |
| 9925 | d8508d99 | 0.504 | 0.655 | 1.57 | 0.504, 0.325, 0.803 | 0.433, 0.655, 1.57 | 5.24 | passed |
| 9925 | new | 0.461 | 0.653, `one-peer` | 0.913, `jammed` | 0.372, 0.332, 0.566 | 0.461, 0.422, 0.755 | 3.62 | passed |

No run had a late rescue, a missed deadline, a dead node or a wrong answer. By courier the median run hardly changed, from 0.517 to 0.493. The new build had the quieter host in four pairs of five, which may flatter it.

**The failure with seed 9922 is not traced,** since only the reports' main lines were kept. It may be [the open bug of late payments](../bugs/late-payments-at-a-reorganization.md). That run waited longest for the host, which proves nothing. The 2.27 s of seed 9924 came with the quietest host, and is not traced either.
