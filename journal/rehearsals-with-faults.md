# Rehearsals with every fault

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
| Three builders fell behind the chain for minutes, and carried packages took up to 80 s | A builder's main loop was 67% busy, and a flooded one's 90%. Two of the three had a third of their cores stolen, and the third had been narrowed. Each went on reading 4,000 to 8,000 carriers' messages a second, while gossip's fell from 1,100 to under 260 and those of blocks to under 10. We infer that blocks wait behind couriers until they time out |
| One wrong answer | The load's own fault: a wallet whose node was catching up turned to a group's follower. It now passes members over |

We first guessed that those builders were asking starved relays for their blocks. But they prefer each other, and the other 37 had the last four blocks within 9 s.

## How idle is a host at each density, and what else fails?

A second try at 52 would starve again, and say nothing of how far off it is. By the goal's own rule the exit may now have simulated signatures, and it has. The herd's and all other rescues' stay real.
Three hosts have 52, 44 and 36 relays. The director's rescues and the herd go to four hosts of 28, so that their failures are not those of crowding alone. The whole timetable is played, with the same faults.
