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

## The failures, traced

A claim is shown by the hosts' records, metrics or profiles, unless it is marked as only read from the code. No cure has been tried.

### Narrowed builders

**Shown:** all six noticed, and had shed their followers at the first sample, five seconds in. Their inbound cap stayed full, with 11,000 packets a second both ways and 2,200 segments resent.

| kB/s of 2,500 | In | Out |
|---|--:|--:|
| Couriers' offers | 559 | 395 |
| Carried rescues, and answers | 584 | 396 |
| Names | 344 | 96 |
| Fetches and sync | 253 | 342 |
| Payments | 87 | 53 |
| Heartbeats | 26 | 359 |

They accepted 2,170 of 3,700 tx/s. All 19 late payments reached the other builders within 0.5 s, and 95% only after the cap. Rescues reached the six in about 0.25 s at the median, and 5 at p99.

**Read:** that tail is TCP's retries. The window narrows only while fetches are a quarter of the input, and they averaged a tenth. Split among 39 fellows, it leaves each 6 kB.

**Try first:** in `gossip/announcer.rs` and `downloads.rs`, let only four fellows offer to a narrow builder, and share its window.

### The healed cut

**Shown:** all 52 were payments from the larger side, waiting for the ten cut-off builders. The fork's replay was in time: the 48 payments in that side's block arrived within 3.5 s. The late ones were among 163 still pooled, which confirmed 8 s after the heal.
Those builders' main loops were 99% busy for 15 s, accepting up to 14,600 tx/s. They needed 4 to 9 s to switch, and 34 of the 52 arrived only with a switch.
Couriers relinked meanwhile: 73% were back after 7 s, and 89% after 12. Attacked builder 3 stalled at 2,550. No rescue was late. Relinking's share of the load is unknown.

**Read:** `handle_confirmed` drops a payment's retries, unless it went by courier.

**Try first:** in `delivery/src/sender/mod.rs`, keep a confirmed payment for builders that have not answered. This adds to full loops, so measure it.

### Packets

**Shown,** for the median unharmed builder, except the last column:

| | Packets/s, 284 nodes | 7,404 | Main loop busy | 12,000, extrapolated |
|---|--:|--:|--:|--:|
| Calm | 4,900 | 9,500 | 29% | 12,600; 38% |
| Exit | 9,500 | 14,900 | 35% | 18,400; 43% |
| Reorganization | 8,400 | 16,600 | 45% | 21,900; 59% |
| After the power cut | 10,500 | 20,000 | 58% | 26,200; 76% |

The exit barely meets 15,000. The reorganization meets 20,000 on average, but peaked at 29,800, and one loop at 95%. So 12,000 would miss both, by a straight line through two runs of different code.
Carriers' messages grew most: from 2,900 to 6,200 a second when calm.

**Try first (read):** lengthen the 50 ms `BATCH` in `delivery/src/endpoint/exchange.rs`.

### Late rescues, the wrong answer and the herd

**No late rescue is shown to be lost, but ten have no starved relay to blame.** Entry nodes are worked out from due times (read).

| Late | Entry node | What happened |
|---|---|---|
| 11 | 488, host 60, which took the herd | It gave no reads from 173 to 253 s. Five were certainly unacknowledged. |
| 3 | 5989, host 231 | Up to 90% was stolen, and it gave no reads from 73 to 172 s. |
| 8 | A flooded wallet's (6), the gateway, the gossiper | All were acknowledged in 1.4 s and at one builder in 1 s, but not at 38 in 15 s. |
| 2 | Hosts 111 and 162 | Acknowledgement is unknown. |

The last ten were due while six builders were narrowed. That is probably the product's fault, and is untraced. The 13 missed deadlines are probably among the first 14: wallets give up after 15 s, and unacknowledged rescues still count (read). Only the total is recorded, so this is unproved. Node 488 stayed on one block for 112 s while its neighbours advanced, so starvation may not be the whole cause. First log each miss's node and acknowledgement, in `hostile/hosts.rs`.

**The judge is wrong about the -28.** Node 501, on host 60, had been a block behind for 56 s. The specification requires that answer after 30 s. `is_plausible`, in `lab/measure/src/ledger.rs`, allows it only from a node seen to stop, which takes 60 s (read). It could allow it when the recorded tips show that lag. We have not changed it, and count the answer as wrong.

**The other operators' 7,000 closes were at every builder at the ten-second check**. Builders lacked only about 2,700 of node 488's 8,000. Times are not kept by operator. The overall median was 1.72 s with half late, so nearly all of theirs probably took under that.

**The 55 relays were starved.** Host 231 had 31 of them, host 60 had 20, host 125 three and host 184 one. The first two had up to 90% and 82% stolen, and the others were 2 to 4% idle. All came back. A lagging relay's -28 counts as stopping (read).

### A relay's cost

**What grows is the main thread**, from 0.044 core early to 0.14 at the reorganization and the power cut. Among 215 sampled relays, pools grew from 121,000 to 341,000 transactions, offers from 3,100 to 18,000 a second, and chunks named for sync from 10,000 to 99,000 a second.

| Cost | Core, in bursts | First cure (read) |
|---|---|---|
| Pool sync | 0.023 | Share one walk among peers, in `gossip/sketching.rs` |
| Rebuilding clusters | 0.020 | Rebuild once a batch, in `pool/src/graph/mod.rs` |
| Zeroing fresh pages | 0.018 at blocks | Reuse buffers |

Signatures take another steady 0.03, which is mostly useful work. These cures alone are unlikely to reach 0.10.

## Before 12,000 can pass

1. **A relay must fall from 0.16 core to 0.10** at the storm's worst. The calm would fit twice over. The pool as a log [was not built](pool-as-a-log.md).
2. **Six builders at 20 Mbit/s must pass rescues and payments.** At 12,000 nodes their packets grow by a quarter.
3. **A herd's operator needs more than a relay's share of a host.** Its 8,000 closes take 1.3 s of its main thread. It failed at 52 and at 32 to a host, on good machines too.
   The lab runs it at `nice` 10 among its neighbours. A host of its own would make the run easier, so we have not given it one.
4. **One slow machine fails the run**, if it holds an operator or one of the director's relays. Two of 230 lost a third or more of their cores.
5. **Payments must reach builders that return from a cut** within ten seconds, while those switch and relink.

Our wrong guess was that the builders would fail first again. With a host each, and without the pins' echo, an unharmed one's main loop was at most 58% busy in the median.
The run took 623 core-hours: 124 to start the machines, and 34 for each minute after.
