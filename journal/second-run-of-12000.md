# The second run of 12,000 nodes

**25 of 96,000 timed rescues in the storm were late, and 20 payments, where [the first run](run-of-12000.md) had 57,818 late packages.** So the promise still fails, and the run [missed 16 of 31 lines](../results/scale/12000-second/goals.txt).
Eighteen of the rescues came from the node with one honest peer, and waited for narrowed builders. Seven were sent to relays that had been killed for lack of memory. No rescue by courier from a running node was late, nor any of the herd's 15,000.

**The builders' machines were much better this time.** Five had over 10% of their cores stolen, and two over 20%. In the first run fourteen had 20 to 53%. We did not choose them, and so the gain is not all the code's.

## The questions

[The first run](run-of-12000.md) failed on eleven slow builders, and its apparatus failed beside them. The [rule for short builders](short-builders.md) has since run only on one machine.

1. **The rehearsal:** do forty real builders with stolen cores, and hosts of 52 relays, carry every rescue through the storm with the build that is to run? Does the mended lab make every fault on time? One machine has neither the tunnel nor forty networks to narrow. The smallest cluster with full hosts has 56 machines.
2. **The run:** is any rescue late among 12,000 nodes, with the first run's seed, timetable, workload and density? No rehearsal has 9,600 couriers at each builder, or a feed that is many hops deep.

## The gate

The build that ran had to pass on one machine first. These are seeds 8821 to 8823, six runs side by side on four cores each, with compilers on eight others.

| [The rig](short-builders.md) | Late rescues | Their p99, s | Fewest couriers | Late payments |
|---|--:|--:|--:|--:|
| As it is | 0 | 1.0; 1.1; 1.1 | 9,600 | 0; **104**; 0 of 2,600 |
| Attacked | 0 | 0.9; 0.9; 0.9 | 9,599 | 0 |
| No thread for links | 0 | 1.0; 0.9; 0.9 | **9,016**; 9,600; 9,600 | **627**; 0; 0 |
| Its first seed again | 0 | 0.9 | 9,600 | 0 |
| Full blocks | 0 | 1.2; 1.0; 1.0 | 9,600 | **5; 411; 3** of 4,500 |

The run that lost couriers had another rig on its cores for its first 80 s, which is why that seed was run again.
We went on because rescues, couriers, blocks and recovery were what the gate first asked. **The rig has since come to time payments too, and [fails on those](bugs/payments-are-late-at-a-short-builder.md)**, more so [on a quicker machine](short-builders-pulling.md).

**The check among twelve real builders had never judged the four that it squeezed.** It squeezes by pausing, and the load does not wait for a node that it sees paused. One seed of three had two rescues that "never" arrived, and its record showed those builders stopping and starting throughout. Their observers' polls were cut off too.
The load is now told of no process. With that, nothing was late in the same three seeds, and the slowest took 1.6 s.

## The rehearsal

432 nodes on 56 machines, with seven hosts of 52, [missed 10 of 31 lines](../results/scale/rehearsals/432-second/goals.txt). **Nothing was late**, in the storm, the herd or after the cut, and every fault came on time. No rehearsal at that density had done so. Two builders with 37 and 50% stolen were short for four minutes.

It counted one transaction as lost. Its node still listed it, as superseded by a later package. The lab notes a wallet's bumps in a file that it does not sync, and the power cut had taken that file's last 41 s.
Another 68,016 could not be asked about in time, nearly all at the stand-ins. By reading, [statuses waited in turn](bugs/statuses-wait-in-turn-for-silent-builders.md). We ran the same build all the same, since neither changes a time.

## What was run

Nodes of ca491d90 with a fresh profile ran once, on 276 virtual machines with 2,046 cores. The seed, timetable, workload, settings and density were the first run's, so the mass exit again had simulated signatures. It took 710 core-hours, and the rehearsal 80.

- **Harder:** the reorganization took place, the leader lost power, and the narrow network lasted its 15 s.
- **Easier:** the builders' machines. The fill also missed its time again: builders were 92 to 95% full, and one of the director's relays 37%.
- **Different:** all relays ran at `nice` 5 and not 10, for [the herd](operators-share.md). On hosts that lost power, the chains were on a disk that kept its unsynced writes, and all else on one that did not.

| | Goal | First run | This one |
|---|--:|--:|--:|
| [Calm](../results/scale/12000-second/calm.txt): rescues' p99 by courier; without one; by `sendrawtransaction`, s | 0.25; 0.5; 1 | 1.33; 0.43; 1.88 | **0.27**; 0.31; 0.66 |
| The slowest of 23 ordinary packages, which the report takes for the p99 by courier | 0.25 | | **0.44** |
| [Storm](../results/scale/12000-second/storm.txt): the network's own p99 by courier, s | 0.6 | never | **1.36** |
| Late, of its own 81,192 rescues; of 1,329 others | 0 | 57,818 in all | 0; **20** |
| Late, of the director's 14,745 rescues; of the herd | 0 | nearly all | **25**; 0 |
| Missed deadlines | 0 | 79 and 3,875 | **7** |
| A full block to the median node, at worst: calm; storm, s | 5; 8 | 3.9; 32 | 3.4; **12** |
| [The cut](../results/scale/12000-second/cut.txt): the survivors' p99, s | 2 | 9.5 | 1.1 |
| Late after it healed | 0 | 486 | **4** |
| Relays that died | 0 | | **275** |
| The relays' hosts were idle: calm; storm | | 38%; 3% | 53%; 4% |

## Where the time goes

Times are in seconds, of the network's own timed packages. The limits and the shares are [defined as before](run-of-7404.md#where-the-time-goes).

| | Limit | p50 | p90 | p99 | Last | Computing | Kernel | Disk | Idle | Stolen | Why the slowest 1% were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| **Calm:** saving | 0.0003 | 0.004 | 0.013 | 0.074 | 0.25 | 20% | 19% | 0% | 57% | 4% | A full host 78% |
| To 95% of builders, by courier | 0.133 | 0.149 | 0.184 | 0.27 | 0.44 | 9% | 16% | 0% | 73% | 2% | Waiting for others 54%, a full host 36% |
| Without one | 0.133 | 0.191 | 0.230 | 0.31 | 0.51 | 11% | 17% | 0% | 70% | 2% | A full host, or a slower machine |
| By `sendrawtransaction` | 0.133 | 0.412 | 0.526 | 0.66 | 1.9 | 18% | 19% | 0% | 59% | 4% | A full host 57% |
| A full block, to each node | 0.182 | 2.8 | 4.5 | 6.7 | 13 | 39% | 35% | 0% | 21% | 4% | A full host 65% |
| **Storm:** saving | 0.0004 | 0.014 | 0.077 | 0.25 | 6.6 | 62% | 26% | 0% | 4% | 7% | A full host 77% |
| To 95% of builders, by courier | 0.133 | 0.200 | 0.371 | 1.36 | 7.1 | 26% | 28% | 0% | 39% | 7% | The narrow network 92% |
| Without one | 0.133 | 0.274 | 0.427 | 0.89 | 4.6 | 45% | 26% | 0% | 19% | 9% | Waiting for others 38%, a slower machine 28% |
| By `sendrawtransaction` | 0.133 | 0.560 | 1.80 | 12.1 | 15 | 48% | 26% | 0% | 15% | 11% | The narrow network |
| A full block, to each node | 0.191 | 8.8 | 20 | 38 | 117 | 63% | 27% | 0% | 3% | 7% | A slower machine 79% |
| The herd | 0.41 | 1.6 | 4.3 | 5.6 | 5.6 | 56% | 35% | 0% | 3% | 6% | Its largest operator's host |

The median rescue by courier is within 1.5 times its limit, in the storm too. Outside blocks and bursts the calm's p99 was 0.20 s, and while a block connected 0.38.
In the storm it was 0.48 to 0.85 s in each minute but that of the narrow network, where it was 3.2.

## The failures, traced

| What | Shown | Not shown |
|---|---|---|
| [18 rescues and 20 payments](bugs/narrowed-builder-gets-gossip-late.md) | [Each such rescue](../results/scale/12000-second/director.txt) was at a builder in 0.1 s, and at narrowed ones only when their line was freed | Where it waited |
| [275 relays died, and seven rescues with them](bugs/healed-cut-exhausts-a-hosts-memory.md) | They were on the 57 hosts that had been cut off, which ran out of memory after the healing. The director's wallets try no other node, so those seven were never acknowledged, and missed their deadlines. | What takes the memory |
| [Four payments after the cut](bugs/slow-disk-or-stacked-faults-are-late.md) | They were sent on the larger side, and reached the 38th builder 14.5 to 14.9 s after the healing. Builders 3, 23, 35 and 39 lacked them, which had all been cut off. No rescue was late. | Where they waited |
| 190 nodes ended on the losing branch, and 19,695 transactions of the cut could not be asked about | The examples are on cut-off hosts, 25 of which also filled their disks | That all are |
| Six transactions count as lost | All were acknowledged shortly before a power cut, as was the rehearsal's one | **That they too were bumped.** We gave the machines back before merging. |
| 1,573 in the storm could not be asked about | They were on ten hosts | Why |
| Ten nodes count as on a wrong tip in the storm | They were on a block that no witness had recorded | That it was the next one |
| 3,255 relays answered for a time that they were catching up | Their hosts were 4% idle. Their wallets were still acknowledged in 0.25 s at p99. | |

78 hosts in the storm and 95 in the cut waited over a second for an announced block before they were judged, and no builder's did. [No builder banned anybody](../results/scale/12000-second/builders.txt), but for the three that were flooded.

## What stands in the way

1. **The narrow network.** It is 5% of the storm's time and 15% of its builders, so it sets every p99 while it binds. To the other 34 builders the p99 by courier was then 0.55 s.
2. **A relay's memory at a switch of full blocks**, which 52 cannot have at once in 32 GB.
3. **Blocks on full hosts.** They take 46 times their limit at the median. Late in the storm, signatures were at least 13 to 20% of three hosts that we looked at, and no other function had 3%.
4. **Packets.** The median builder's host passed 18,000 to 26,000 a second in the storm, against a goal of 15,000. [Most writes go to different couriers](builders-loop.md), so only fewer messages would cut them.
5. **A builder's cost.** Its main thread is [at 0.74 of d8508d99's](runs/speed-beside-d8508d99.md), and its links' thread no cheaper, so the whole is at 0.91. [One receipt](summaries.md) saved a tenth where scripted peers had promised 30%.

Our wrong guess was that the rehearsal would show whatever a full host does in the cut. Its two cut-off hosts had at most a gigabyte left, which we saw and did not follow up.

## What changed in the merge

| The first run | Cause | Now |
|---|---|---|
| One judge counted 523 missed deadlines in the cut, and the other skipped all 2,011 | By reading, the merge counted from the lowest tip that any witness began on. That was builder 0's, which stayed on a branch of its own. So the 25 s of rescues before the first block had deadlines that had already passed, and `ferro check` had no chain. | It counts from the lowest such tip that leads to the highest block |
| 12,963 transactions counted as undelivered, where about 680 were in question | One host was a block behind. Its nodes agreed with each other, so it took stock at once, and the merge then counted the builders' whole backlog too. | A host has the same 30 s for an announced block as for a single slow node. Only what exceeds the backlog is counted, which fails the same runs. |
| 565 transactions could not be asked about | Each was asked about once | It is asked about until the same minute is over |
| Nothing showed a builder's bans or unread bytes | | Each builder's metrics are kept every 5 s, with six profiles of its host |

The -28 of a node that lags still counts as a wrong answer, since a wallet that gets it is not served.
