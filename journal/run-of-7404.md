# The run of 7,404 nodes

**The calm met every goal. The storm and the cut did not, and the run [missed 11 of 31 lines](../results/scale/7404/goals.txt).** Nothing acknowledged was lost.
The builders stayed about half idle, where [among 4,624 nodes](large-run.md) they had collapsed. Of 82,427 timed packages in the storm 19 were late, against a quarter then.

## Why not 12,000

We can have 2,048 cores, so 12,000 nodes are 52 relays to a host of eight. [Two rehearsals](rehearsals-with-faults.md#do-the-cures-make-a-host-of-52-fit) showed that the storm starves such a host, and that 32 fit.
A run at 52 would have shown that starving again, and hidden what fails only among thousands. The second rehearsal did not pass whole either, but its misses were not those of crowding alone.

## What was run

Nodes of 66cf9181, built with a profile from 2e63ae81, ran once on 276 virtual machines with 2,046 cores, with seed 7713. Each of 40 builders had a host of 4 cores, or 6 if attacked. A relay had a quarter of a core.
The timetable and the faults are [the lab's](../lab/load/README.md#under-attack), and the hosts' records show each fault. Fourteen hosts lost power, with two builders and the group's leader.

- **The mass exit had simulated signatures**, since no rehearsal at 52 left 15% idle. The herd, the timed rescues and the attackers had real ones. No density has passed with real ones for the exit.
- Relays kept 160 MB of blocks and no snapshot, and had `gossip_verifiers = 1`.
- Traffic between hosts crossed tunnels that use their cores. A signature took 36 to 73 µs on the builders' hosts. The hypervisor took under 5% of 216 of the 230 relays' hosts, but 31% of host 60 and 46% of host 231.
- That commit fails the simulator's `all-slow`, in which two builders end with a queue. 7ca025e0 came too late for the build.

| | Goal | Measured |
|---|--:|--:|
| [Calm](../results/scale/7404/calm.txt): the p99 by courier, without one, and by `sendrawtransaction`, s | 0.25; 0.5; 1 | 0.21; 0.25; 0.62 |
| [Storm](../results/scale/7404/storm.txt): the same, in the worst class | 0.6; 1.5; 3 | **8.9; 3.6; never** |
| The same, of the network's own traffic | | 0.89; 0.57; 11.5 |
| Late: of that traffic, and of the director's rescues | 0 | **19 of 82,427; 24 of 13,830** |
| Late closes of the herd | 0 | **7,700 of 15,000** |
| Missed deadlines; wrong answers | 0 | **13; 1** |
| Lost, of 1.7 million untimed transactions in all three parts | 0 | 0 |
| A full block reaches the median node, at worst: calm; storm, s | 5; 8 | 2.0; 2.9 |
| [The cut](../results/scale/7404/cut.txt): the survivors' p99, s | 2 | 1.75 |
| Late after it healed | 0 | **52 of 2,571** |

## Where the time goes

This is 7,404 nodes, the most that these cores hold in the storm. Times are in seconds, of the network's own timed packages. A block's row says when half of the nodes had it, 90%, 99% and the last.
Each wait is laid to one host: the wallet's, or that of the builder that it waited for. The shares are that host's cores in the seconds of the waits up to the p90. The kernel's share is mostly sending.

| | Limit | p50 | p90 | p99 | Last | Computing | Kernel | Disk | Idle | Stolen | A task waited for a core | Why the slowest 1% were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| **Calm:** saving | 0.0004 | 0.003 | 0.007 | 0.042 | 0.39 | 14% | 12% | 0% | 74% | 0% | 6% | A slower machine 41%, a full host 38% |
| To 95% of builders, by courier | 0.133 | 0.146 | 0.181 | 0.213 | 0.65 | 9% | 17% | 0% | 74% | 0% | 10% | Waiting for others 80% |
| Without one | 0.133 | 0.181 | 0.208 | 0.247 | 0.28 | 9% | 16% | 0% | 74% | 0% | 9% | Waiting for others 60% |
| By `sendrawtransaction` | 0.133 | 0.415 | 0.531 | 0.615 | 0.69 | 14% | 15% | 0% | 70% | 1% | 9% | Waiting for others |
| A full block, to each node | 0.141 | 1.64 | 2.42 | 3.3 | 10 | 39% | 31% | 1% | 27% | 2% | 56% | A full host 45%, a slower machine 34% |
| **Storm:** saving | 0.0004 | 0.004 | 0.022 | 0.11 | 4.2 | 46% | 21% | 0% | 31% | 2% | 41% | A full host 63%, a slower machine 35% |
| To 95% of builders, by courier | 0.133 | 0.162 | 0.217 | 0.89 | 6.3 | 19% | 25% | 0% | 54% | 1% | 20% | The narrow network 79% |
| Without one | 0.133 | 0.188 | 0.232 | 0.51 | 6.7 | 22% | 25% | 0% | 52% | 1% | 22% | The narrow network 51%, a slower machine 42% |
| By `sendrawtransaction` | 0.133 | 0.393 | 0.620 | 11.5 | 16 | 35% | 23% | 0% | 40% | 2% | 31% | The narrow network |
| A full block, to each node | 0.143 | 2.41 | 3.64 | 12.5 | 117 | 56% | 24% | 0% | 17% | 3% | 65% | Hosts 231, 60 and 125, which were slower or full |
| The herd | 0.45 | 1.72 | over 15 | over 15 | over 15 | 27% | 7% | 0% | 3% | 63% | 68% | The largest operator was on host 60 |

The limits use the median host's own measurements. Saving is two signatures and one sync. Reaching the builders is the world's delay to the 38th nearest, and two signatures at each end.
A block is one hop, and a cache miss for each of its transactions at each node that shares a core. The herd is that delay, and 30,000 signatures on a builder's cores.

So a typical rescue by courier is within 1.25 times its limit, in the storm too, and waits for the world's delay. **What is left is the tail**: the narrow network, and two slow machines.
A block takes 12 to 17 times its limit, on hosts that are computing. A relay used 0.05 core when calm, and 0.11 to 0.16 in the storm. 52 to a host would allow it 0.10.
