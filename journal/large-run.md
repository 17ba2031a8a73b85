# The run of 4,624 nodes

**The calm part passed, and the storm failed.** From its third minute a quarter of all packages were late, which no [rehearsal](rehearsals.md) had shown. Nothing that was acknowledged was lost.

## What was run

Nodes of 639adf65 ran once on 256 virtual machines of 8 cores, with seed 5210: 40 builders on 22 of them, and 20 relays on each of 229. A fifth had no courier. The commands are [those of the lab](../lab/load/README.md#under-attack),
with two calm minutes, `job_niceness = 0`, and relays that keep 160 MB of blocks and no snapshot. The machines' traffic goes through tunnels that use their own cores.

**It is not the whole benchmark: no machine lost power under load.** The cuts were to be ordered from outside during the storm, and that order came too late. A second try, with one more minute of traffic, missed it too.
Only the rehearsals have power cuts. Next time they should be scheduled before the run, for all three hosts that may lead, with a check on each that it does.

## The figures

| p99, s | Goal | [Calm](../results/scale/4624-calm.txt) | Goal | [Storm](../results/scale/4624-storm.txt), minute 1 | 2 | 3 | 4 and 5 |
|---|--:|--:|--:|--:|--:|--:|--:|
| By courier | 0.3 | 0.20 | 0.8 | 0.23 | 0.29 | **5.0** | **over 15** |
| Without one | 0.8 | 0.24 | 2 | 0.34 | 0.64 | **5.7** | **over 15** |
| By `sendrawtransaction` | 1.5 | 0.63 | 3 | 0.65 | 1.2 | **7.4** | **over 15** |

The minutes are of the network's own traffic. Over the whole storm, nearly every class of attack has a p99 of over 15 s.

| | Calm | Storm |
|---|--:|--:|
| Packages over 10 s | 0 of 3,065 | **23,242 of 96,458** |
| The herd's closes | | **3,400 of 15,000, or more** |
| Missed deadlines | 0 | **17** |
| A full block reaches the median node, s: the median block; the worst (goals 5 and 8) | 1.6; 2.4 | 3.5; **10.3** |
| Lost, of the untimed transactions | | 0 of 912,768 |
| The relays' hosts were idle | 63% | 31 to 41% |
| A relay's CPU; a builder's, µs a transaction | 23; 162 | 50; 304 |

All 3,700 couriers were linked to a builder within 20 s of their start. The two slowest builders ended three blocks behind, which the report counts as two wrong results. Their answers were not recorded.

## Why it failed

This is inferred from the hosts' counters and each builder's times. It has not been reproduced.

1. **Three of the builders' hosts went first**, from about second 140, before the reorganization. The hypervisor took a quarter of the worst one's cores. It resent thousands of segments a second,
   and even a comparison of clocks, which no node handles, took a second. So its tunnel was full, at about 100,000 segments a second.
2. **Six slow builders of 40 are enough to make every package late**, since the measure waits for 38. The others still had their median package in 0.1 s.
3. **Then it spread.** After the reorganization, and with six builders owing answers, the other builders' hosts carried a quarter to a half more segments. One after another they filled too, and none recovered while the traffic lasted.
4. **The four hosts with a single builder held out**, at a median of 0.1 to 1 s, although three of those builders were flooded.

The first step is the machines'. [The third is probably ours](bugs/slow-builders-do-not-recover.md): a reorganization has every node ask after everything again, and the budgets for that and for retries are each node's own, so their sum grows with the network.
That is a guess. Two small tests of slow builders, without a reorganization, did not show the others' traffic growing by a quarter.

**Our wrong guess was again that relays are what a large run is short of.** We sized their hosts with care, and left two builders to a host because their cores were 40% idle.
With thousands of quiet links nothing is batched, so a builder's limit is its packets.

## What to do

- Let a builder's heartbeat say that it is behind, and have nodes neither retry nor renew for it meanwhile.
- After a reorganization, spread the renewals by the size of the network.
- Give each builder a host, and rehearse with thousands of real links to it across machines.
- Save a herd's closes with less CPU before their acknowledgement.
