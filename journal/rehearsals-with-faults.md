# Rehearsals with every fault

**No rehearsal has passed, so 12,000 nodes are not ready.** The calm fits at 52 relays to a host, and the storm fills even a host of 28. Nothing acknowledged was lost. [The table](#where-the-time-goes) says where the time goes, and [the last section](#before-12000-can-pass) what must change.

These follow [the run of 4,624](large-run.md), which had no power cut and could not say why its builders fell behind. [`large-run`](../lab/load/README.md#under-attack) now makes the plan with its schedule of faults, and `large-report` judges every goal.

## What the apparatus decides

- **A fault counts as the hosts met it, and not as it was planned.** A host that is cut off times its own silence, and only that time is excused. The report misses a goal if a fault is not in the records.
- **The cut has a run of its own, a minute after the storm's traffic.** In one run its late packages would be among the storm's classes. The split attacks wait until it is over, since they leave every floor at 61 sat/vB and the cut would have no ordinary traffic.
- **A quarter of the builders are cut off too.** By the lab's rule every package is then cut off, so the survivors' are also timed to 95% of the builders on their side.
- **The narrow network is 20 Mbit/s for 15 s**, shortly before the reorganization, where the last run went wrong. We chose that before knowing that it is a third of what a builder then receives.
- **Stand-ins take the absent relays' wallets**, and their share of the exit. The 20 other rescues a second and the director's stay on the measured hosts, which is harder than among 12,000.
- **The timed rescues now have real signatures.** Until now only the director's and the herd's had, so no earlier rehearsal paid for the exit's 500 a second.
- **A host that loses power is held to its acknowledgements** of the last two minutes. Before, they were in no account.

## Do the faults strike when the schedule says?

The large run had no power cut, because its order came late. Network namespaces on one machine try the timetable, but not whatever makes faults on real machines, nor a real loss of unsynced writes.
So 18 small machines play the timetable with little traffic. To go on, the hosts' own records must show every fault within a few seconds of its time, and every record must arrive.

**They do.** [Each fault](../results/scale/rehearsals/39-small/goals.txt) shows in the hosts' records, on time or up to 11 s late, and nothing was late or lost. Two lines were missed, both through the trial's own sizes.
Its 15 relays were too few for a group, so no leader could lose power. And its blocks of 1.5 million vbytes were full of the director's rescues, which do not shrink with the rest, so 733 cheaper ones missed their deadlines.
The trial now has 20 relays, and blocks four times as large. [On one machine](../results/scale/rehearsals/39-one-machine/goals.txt), with 39 nodes on four cores that were 1% idle, the calm and the cut passed, and the storm starved.
Two more such trials starved likewise. In [the first](../results/scale/rehearsals/40-one-machine/goals-1.txt) a killed node still held its lock when its host started again, so three stayed down and the cut failed. The trial now waits for them, and [the second](../results/scale/rehearsals/40-one-machine/goals-2.txt) made every fault.

## Does the storm fit at 52 relays to a host, with the feed?

One machine cannot show 52 relays on 8 cores beside a tunnel, nor 40 builders that each have a network to narrow and power to lose. Those builders alone take 40 machines, so there are 55 small ones where there were 24.
Seven hold 52 relays each, with the wallets that they would have among 12,000, and two stand in for the rest. Every rescue, the exit and the herd have real signatures.
A first try plays only the storm and the cut, so that what it shows can be mended before the whole timetable is played. To go on, every goal must be met, with the relays' hosts 15% idle.

**It does not fit.** [The first try](../results/scale/rehearsals/432-first-try/storm.txt), of 432 nodes at 54d0b23e with a stale profile, failed, and we stopped it before the cut's end. The hosts of 52 were 1 to 4% idle in every minute.
Of 82,194 timed packages 409 were late, with 578 of the director's 13,185 and all but two of the herd. Nothing was lost, nor any of the 1,582 transactions acknowledged before a power cut, but 692 could not be asked about.

| What failed | Why |
|---|---|
| The median node had a full block after 39 s, and 171 nodes ended behind | [Main threads took 53% of a host, and signatures 23%](../results/scale/rehearsals/432-first-try/profile.txt). The tunnel took 10%, and the hypervisor 8%. Overload then made more work: 14 of the 21 relays that we looked at were without a feed, had heard 3 to 6 million offers, and fetched half of each block |
| The herd | Its largest operator was on such a host, and acknowledged the median close after 13.8 s |
| Rescues by courier took up to 13 s | 97% of the slowest waited for a narrowed builder. To the other 34, the p99 was then 0.53 s |
| Three builders fell behind the chain for minutes, and carried packages took up to 80 s | A builder's main loop was 67% busy, and a flooded one's 90%. Two of the three had a third of their cores stolen, and the third had been narrowed. Each went on reading 4,000 to 8,000 carriers' messages a second, while gossip's fell from 1,100 to under 260 and those of blocks to under 10. We infer that blocks waited behind couriers until they timed out, which 4f4569f3 mends |
| One wrong answer | The load's own fault: a wallet whose node was catching up turned to a group's follower. It now passes members over |

We first guessed that those builders were asking starved relays for their blocks. But they prefer each other, and the other 37 had the last four blocks within 9 s.

## How idle is a host at each density, and what else fails?

A second try at 52 would starve again, and say nothing of how far off it is. By the goal's own rule the exit may now have simulated signatures, and it has. The herd's and all other rescues' stay real.
Three hosts have 52, 44 and 36 relays. The director's rescues and the herd go to four hosts of 28, so that their failures are not those of crowding alone. The whole timetable is played, with the same faults.

**It missed [12 of 30 lines](../results/scale/rehearsals/312/goals.txt).** That was one run of 312 nodes on 56 virtual machines with 232 cores, at 65ca5c73 with a stale profile. A builder had 3 cores, or 4 if attacked.
The hypervisor took up to 48% of a machine, and a signature from 36 to 78 µs. Every fault came within two seconds of its time, and the leader's host was among those that lost power.

| Relays on 8 cores | 28 | 36 | 44 | 52 |
|---|--:|--:|--:|--:|
| Idle in [the calm](../results/scale/rehearsals/312/calm.txt) | 37% | 42% | 31% | 26% |
| In [the storm's](../results/scale/rehearsals/312/storm.txt) first minute | 10 to 25% | 16% | 4% | 2% |
| In its last three | 2 to 10% | 3% | 2% | 2% |
| In the run with [the cut](../results/scale/rehearsals/312/cut.txt) | 25% | 30% | 8% | 9% |

No density left 15% idle, with real signatures for the exit or without. Of 1.75 million untimed transactions none was lost, and 32 could not be asked about. No deadline was missed. The survivors' p99 in the cut was 1.1 s.

| What failed | Why |
|---|---|
| The calm's p99 by courier was 0.37 s | Two thirds of the slowest were at the hosts of 44 and 52, and 85% met a full host |
| 13,906 of the herd's 15,000 were late | None was refused. The median was saved after 5.5 s and at its first builder 0.1 s later, but over half were not at 38 builders in 15 s. Two operators shared a full host. Why the other builders, about 38% idle, did not get them is **not traced**. The largest operator made 91,622 offers and asked 428,785 times. The count may be too high, since the herd's last check then missed closes that a block had confirmed |
| 544 of the director's rescues were late | All but one were due in the 20 s from the narrowing. The director polls through the narrow links, and a poll took 8.6 s. The observers beside the builders saw no rescue take over 9.4 s, so this is probably the measuring |
| Ten payments were late, and the p99 was 5 to 9 s | The narrowed builders, which received 20 Mbit/s after 51. To the other 34 the p99 was then 0.8 s by courier, 3.1 without, and 10.9 for payments |
| 86 relays and a builder answered for a time that they were catching up | The relays were on the hosts of 44 and 52. That builder also lagged for a minute around the reorganization |
| The builders' pools were 84% full at the start | The fill now shares its 35 s with the herd's funding |
| After the cut, 74 packages took up to 20 s more, 59 of them payments | The two sides had blocks of equal height. Builders that had been cut off got their last packages about as they took the next block, 14 to 25 s after the heal. We did not trace why those waited |
| 45 relays ended a block behind, which counts as wrong | All were on the host of 52, whose tasks then waited for the disk 90% of the time |

## Where the time goes

This is that run: 312 nodes and not 12,000, at 3,500 tx/s when calm and 4,000 in the storm. Times are in seconds, of the network's own timed packages.
Each wait is laid to one host: the wallet's, or that of the builder that it waited for. The shares are that host's cores in the seconds of the waits up to the p90. The kernel's share is mostly sending.

| | Limit | p50 | p90 | p99 | Last | Computing | Kernel | Disk | Idle | Stolen | A task waited for a core | Why the slowest 1% were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| **Calm:** saving | 0.0004 | 0.006 | 0.047 | 0.16 | 0.36 | 29% | 19% | 0% | 36% | 15% | 29% | A full host 61%, a slower machine 35% |
| To 95% of builders, by courier | 0.133 | 0.172 | 0.222 | 0.37 | 0.49 | 10% | 17% | 0% | 53% | 19% | 17% | A full host 70% |
| Without one | 0.133 | 0.189 | 0.220 | 0.33 | 0.51 | 11% | 17% | 0% | 54% | 18% | 16% | A full host 50%, a slower machine 33% |
| By `sendrawtransaction` | 0.133 | 0.445 | 0.584 | 0.68 | 0.76 | 28% | 20% | 0% | 36% | 16% | 28% | The same |
| A full block, to each node | 0.132 | 1.95 | 3.81 | 5.3 | 6.0 | 44% | 25% | 1% | 21% | 10% | 57% | The hosts of 44 and 52 were full |
| **Storm:** saving | 0.0004 | 0.007 | 0.029 | 0.19 | 4.3 | 41% | 25% | 2% | 22% | 10% | 41% | A full host 88% |
| To 95% of builders, by courier | 0.133 | 0.178 | 0.310 | 5.1 | 9.3 | 25% | 24% | 0% | 28% | 23% | 34% | The narrow network 98% |
| Without one | 0.133 | 0.207 | 0.358 | 5.5 | 9.0 | 24% | 23% | 0% | 28% | 24% | 34% | The narrow network 93% |
| By `sendrawtransaction` | 0.133 | 0.632 | 2.14 | 9.3 | 13.4 | 50% | 22% | 0% | 11% | 16% | 55% | The narrow network 76% |
| A full block, to each node | 0.139 | 4.77 | 21.6 | 39 | 86 | 64% | 24% | 0% | 3% | 8% | 84% | A full host 56%, a slower machine 25% |
| The herd | 0.61 | over 15 | over 15 | over 15 | over 15 | 64% | 20% | 0% | 3% | 13% | 82% | Its operator's host was full, and slower |

The limits use the median host's own measurements. Saving is two signatures and one sync. Reaching the builders is the world's delay to the 38th nearest, and two signatures at each end.
A block is one hop, and a cache miss for each of its transactions at each node that shares a core. The herd is that delay, and 30,000 signatures on a builder's cores.

So the typical rescue is within 1.6 times its limit, and mostly waits for the world's delay. Its tail is a fault or a full host. Blocks and the herd are 15 or more times theirs, on hosts that are computing.

## Before 12,000 can pass

1. **A relay must cost at least a third less in the storm.** It used 0.15 to 0.17 core, and would have taken more. With the tunnel and the hypervisor at a fifth, 52 to a host and 15% idle leave it 0.10, and it needs 0.085 when calm.
   Our guess was that signatures are the excess, but simulating the exit's left the hosts full. After the reorganization [the largest cost](../results/scale/rehearsals/312/profile.txt) is sketching and repairing pools, at over a tenth of a host, and each relay had heard 6 to 12 million offers.
2. **A herd must get from its first builders to the rest**, on real hosts. Trace that first, with 40 builders and an idle operator.
3. **The narrow network needs a ruling.** It is 5% of the storm's time and 15% of its builders, so while it binds no p99 to 95% of builders can meet 0.6 s. Either rescues cross 20 Mbit/s undelayed, or the goal is for the builders that it spares. We changed neither.
4. **The director must not poll through a narrowed link.** Observers beside the builders should time its rescues too.
5. **A healed cut must deliver within ten seconds** when its sides are level.
6. **The fill needs more time**, and each of the herd's operators a host of its own.
7. **A host of 52 needs a faster disk, or fewer writes.** It held 19 GB by the end, and used 23 of its 32 GB of memory.

The rest fits. 12,000 nodes take 276 hosts and 2,028 cores, and the timetable 13.5 minutes from the start of the nodes, which is 460 core-hours. Ten more minutes for starting and copying make 795.
A builder's compressed records are 145 KB, or 370 if it writes down the blocks, and a host of relays has about 70. That is some 24 MB in all.
