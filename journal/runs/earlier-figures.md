# The figures that the manual gave before the final comparison

[Performance](../../docs/performance.md) has the present ones. A cell with three figures has three runs, in order. **Bold** marks a goal that was missed. "Before" is e160449.
Those for blocks and memory, catching up, the Electrum server, watching and TLS are from between 070efa2 and c6894f14. The rest are from 33d1d67 or earlier.

## Under attack

    ferro bench --hostile

48 nodes with full pools on 32 otherwise idle cores, with all its attacks at once and a six-block reorganization. With e160449's node
(81c61a1), timed alternately, every path's p99 was *never*, and about 2,000 of the 2,291 rescues were late.

| | Goal | Three runs of d3cee21 | Three of 8b735b2, on a busier host |
|---|---|---|---|
| The worst class's p99 by courier, s | 0.5 | 0.40, 0.39, 0.37 | 0.39, 0.45, 0.39 |
| By gossip alone | 2 | 0.68, 0.74, 1.12 | 0.98, 1.26, 0.87 |
| By `sendrawtransaction` | 2 | 1.62, 1.75, 1.54 | 1.85, 1.83, 1.84 |
| The slowest rescue, s | | 1.66, 1.86, 1.56 | 2.40, 2.23, 2.03 |
| Rescues or timed ordinary transactions over 10 s, or past their deadline | 0 | 0, 0, 0 | 0, 0, 0 |
| A victim's longest turn, ms of CPU | 10 | **12, 13, 11** | **13, 12, 13** |
| The flooded builder's growth, MiB | 512 | 319, 328, 330 | 336, 349, 351 |
| The machine's wait for its host's cores, s | | 35, 23, 14 | 244, 220, 101 |

d3cee21 is 8b735b2 with three small fixes. `sendrawtransaction` has little margin: [three runs of an earlier build](../sharing-time.md) gave 2.07, 1.45 and 1.05 s, and up to 0.81 s by courier.
A turn [adds up](../sharing-time.md#what-is-left) reading, judging, a tick and writing. [The threat model](../../docs/security.md) lists the attacks outside this benchmark that can still delay a rescue or stop it.

## 12,000 nodes

One run of 508bba0 on 241 machines, with 56 relays on every 8 cores. [The journal](scale.md#12000-nodes) has the commands, and what the run left out.

| | Goal | Measured |
|---|---|---|
| Two calm minutes: p99 by courier; by gossip alone, s | 0.4; 0.8 | **0.57; 1.61** |
| The slowest package then | 6 | 4.7 |
| Five under attack: the worst class by courier; by gossip alone; by `sendrawtransaction` | 1; 3; 3 | **1.59; 11.0; never** |
| Packages over 10 s; deadlines missed | 0; 0 | **192 of 96,872; 3** |
| Growth of a relay's CPU from 408 nodes; of a builder's | 15% | none; **28%** |

[The relays' machines were full](../full-size.md#the-bottleneck), and gossip crosses several of them. On 204 nodes, [an hour of closing channels](scale.md#the-whole-exit-again) on top of peak traffic
had none of 874,749 recorded packages late, and lost no acknowledged transaction. Three of its machines vanished, so 12% of its packages have no record of their call.

## Calm

    ferro bench --seed 251

48 nodes on 32 otherwise idle cores, for three minutes. 8b735b2 was timed alternately with e160449. No package was late, and no answer was wrong.

| | Goal | Before | Now |
|---|---|---|---|
| Rescue p99, s | | 0.184, 0.179, 0.181 | 0.182, 0.179, 0.181 |
| while a block connects | | 0.31, 0.22, 0.25 | 0.21, 0.19, 0.21 |
| The slowest rescue, s | | 0.35, 0.30, 0.26 | 0.24, 0.19, 0.23 |
| Ordinary payments' p99, s | 2 | 0.83, 0.87, 0.84 | 0.95, 0.97, 1.08 |
| The median acknowledgement, ms | | 4, 4, 4 | 32, 26, 32 |
| A relay's CPU, µs a transaction | 0.67 × | 34.1, 30.9, 32.5 | **25.0, 23.9, 25.3** (0.77 ×) |
| A builder's, with the benchmark's polls | 0.6 × | 61.2, 59.4, 63.0 | **45.6, 43.1, 45.8** (0.75 ×) |
| A relay's bytes for each byte | 1.2 | 1.27, 1.27, 1.27 | 1.20, 1.19, 1.19 |
| The worst relay's | 1.3 | 1.39, 1.38, 1.41 | **1.32, 1.33, 1.33** |
| The largest relay, MiB | | 333, 333, 324 | 298, 299, 308 |

The longest link takes 0.169 s, so a calm rescue can get no quicker. The ratios are of medians. The signatures are simulated. About a tenth of the CPU is saved by
[a recorded profile](../profile-guided.md), which only rustc 1.95.0 can use.
A lone payment at a busy node [waits for the next turn](../resting.md) of the main loop, which is why its reply is slower. Packages never wait.
About a third of a relay's CPU is wallets' calls, and a fifth is admission. Gossip and the links take a sixth each.

These were timed alternately too (`070efa2:results/closing/8b735b2`):

| | Before | Now |
|---|---|---|
| Real ECDSA on 12 nodes for 30 s: rescue p99, s | 0.155, 0.146, 0.143 | 0.148, 0.148, 0.152 |
| A relay's CPU, µs: **no gain** | 122, 131, 126 | 131, 133, 123 |
| One node passes on, thousands a second (`ferro throughput --rate 90000 --seconds 8`) | 89.3, 89.9, 89.8 | 86.0, 90.7, 83.7 |
| Their p99, s: **[a loss](../gossip-weight.md#throughput)** | 0.21, 0.24, 0.23 | 1.38, 0.39, 3.41 |

### Under other conditions

These are of 406b07f on virtual machines of 8 cores, which are slower and noisier, so compare only within a row. Old and new alternated.
The output (`070efa2:results/closing/406b07f`) has each full command and every run.

| | Rescue p99, s | A relay's CPU, µs: before | Now | Bytes a byte: before | Now |
|---|---|---|---|--:|--:|
| Half an hour, 48 nodes on five machines (`ferro net load --seconds 1800`), once | 0.187 | | 36 | | 1.20 |
| Scarce blocks, 48 nodes (`ferro bench --scarce`); the goal is 0.7 × | 0.57, 0.39, 0.51 | 55, 64, 62 | **48, 50, 47** | 1.67 | 1.21 |
| Gossip alone, 24 nodes (`ferro bench --courier off --nodes 24 --builders 4`), once | 0.44 | | 41 | | 1.10 |

Nothing was late in these. Over the half hour the pools filled, and relays peaked at 397 MiB on average and 467 at most.

| Nodes on 8 cores, over ten blocks at peak, once each | 24 | 32 | 48 | 64 |
|---|--:|--:|--:|--:|
| Before: rescue p99 while a block connects, s; packages late | 1.14; 1 | 1.52; 5 | 1.80; 724 | |
| Now | 0.62; 0 | 0.51; 0 | 1.61; 470 | 1.62; 1,069 |

From 48 the cores have no idle time. Each "8 cores" was two machines of 4, which also ran the load generator and served all of the network's wallets.

**Whether 64 relays fit on 8 cores, at a p99 of 0.4 s, depends on the machine.** With the builders and the load on other cores, loopback links and no bursts, they do (`070efa2:results/crowded-blocks/64-relays-ten-blocks.txt`): 0.23 s while a block connects,
over ten blocks (`lab/tools/density FERRO --relays 64 --blocks 10`, 9bfe2af, once). On separate virtual machines, with bursts and a tunnel between them, 52 gave **0.62 s** and 56 gave **0.70 s**, in [the large runs](scale.md#12000-nodes).

## Simulated

    tools/storms FERRO DIR 941

1,000 nodes of 406b07f with 6% of peak traffic, once each. All 28 runs passed, with nothing late. These are the slowest, and the calm one.

| Scenario, with the courier / without | Rescue p99 of the worst class, s | The slowest package, s |
|---|--:|--:|
| `one-honest-peer` | 3.75 / 3.08 | 4.10 / 3.50 |
| `one-honest-relay` | 0.18 / 1.58 | 1.79 / 2.45 |
| `splits` | 0.76 / 0.76 | 1.01 / 1.01 |
| `shared-island` | 0.51 / - | 8.23 / - |
| `hostile` | 0.32 / 0.37 | 0.95 / 0.99 |
| `everything` | 0.18 / 0.29 | 0.93 / 0.83 |
| `peak` | 0.18 / 0.25 | 0.86 / 0.91 |

At 12,000 simulated nodes with one honest outbound peer and no courier (`ferro sim one-honest-relay --nodes 12000 --seconds 14 --tx-per-s 179 --courier off`,
five seeds), the slowest payment that arrived took 2.9 to 5.2 s, against 3.9 to 4.8 before, on graphs that are not the same. The median rescue went from about 0.5 s to 0.9–1.4.
Three of the five runs left 1 to 12 transactions undelivered. [Nearly all were on islands](../traced-last.md), which need the courier. Four rescues of one seed are not traced.

## Blocks and memory

These ran beside 070efa2 on a slow machine, built without LTO. The [journal](../previews.md) has the method.

| | Goal | 070efa2 | Now |
|---|---|---|---|
| A relay's CPU for a full block, with a full pool and no wallets, s | 0.15 | 0.41 to 0.46 | **0.41 to 0.46** |
| Its peak, of which the pool is 208, MiB | 250 | 337 to 343 | **321 to 328** |
| `lab/tools/density FERRO --relays 28 --cores 2 --no-wallets`, now with `--set job_niceness=0`: a full block reaches the median relay, s | 5 | 32 to 44 | **12 to 23** |

A node writes 58 MB for a full block, and 69 for every third (`lab/tools/block-cost`).

## Catching up

`lab/tools/catch-up` times an emptied relay behind 100 full blocks. It and three builders shared three cores of a busy machine, with their directories in memory. The present build had no link-time optimization.

| | 070efa2 | Now |
|---|---|---|
| Until it is ready, s | 63.7, 64.8, 55.9 | 11.8, 12.1, 10.4 |
| Its CPU until then, s | 95, 94, 91 | 19, 19, 16 |

The snapshot has 1.4 GB. Fetching the old blocks afterwards takes up to eight times as long as validating them did, at low priority.
Keeping a snapshot costs a builder or a pruning relay 0.34 s of CPU and 15 to 17 MB of disk for each full block, and 28 MB of memory at its peak. Other relays keep none.

## The Electrum server

`ferro bench-electrum --blocks 5 --seed 4704` puts the server in front of a relay, under the main benchmark's traffic. A full block of that has 161,000 transactions.
Every block pays two scripts of each of 10,000 wallets, and every answer is checked. The builder, the relay, the load, the server and the wallets shared twelve cores of a lightly loaded machine.

| | Goal | One run |
|---|--:|--:|
| A full block is indexed, once it is fetched, s | 0.3 | 0.17 to 0.23 |
| `get_history` of a channel's script, p50 / p99 / longest, ms | p99 2 | 0.27 / 0.82 / 153 |
| `get_merkle`, p50 / p99 / longest, ms | p99 5 | 0.60 / 1.25 / 156 |
| `server.ping`, which shows what the machine adds, p50 / p99, ms | | 0.15 / 0.44 |
| The last wallet is told, from when the relay has a full block, s | 2 | 0.6 to 0.9 |
| Disk for 180,000 transactions, MB | 20 | 16.8 |

On four cores of an overloaded machine, [two runs](../electrum.md#speed) missed every goal but the disk's. The server used a quarter of a core, and 0.9 GiB at most. A history of 99,000 transactions takes 0.3 s, and its balance 6 s.

## Watching and arming

`ferro bench-watch` gives a group of three its outpoints and armed records through a gateway, and cheats it under the main benchmark's traffic. The justice has real signatures, and is timed
from when a member has the cheat until every builder holds it. Caches are warm, and links have no delays.

- **Full size** is one run of `--seed 8 --blocks 2 --cheats 20 --restore`: 900,000 outpoints, 5,000,000 records and two builders. All processes shared three cores of an overloaded machine.
- **40 builders** is three runs of `--seed 7 --builders 40 --channels 200000 --armed 1000000 --blocks 1 --block-interval 20`, on 32 idle cores. Its blocks are a third to half full.

| | Goal | Full size | 40 builders |
|---|--:|--:|--:|
| Justice for a cheat in the pool, p99, s | 0.5 | 0.16 | 0.06 to 0.07 |
| For 20 cheats in a block, s | 0.5 | **0.65 to 0.83** | 0.18 to 0.44 |
| For 15,000 in one block, s | 3 | | **6.8 to 8.3** |
| Peak memory for an outpoint / an armed record, bytes | 64 | 33 / 59 | |
| From a kill to the first `listspends`, s | 10 | 4.7 | 1.0 to 1.1 |
| The same under traffic, just after the last block | 10 | **15.6** | **10.1 to 14.6** |
| From an emptied disk, s | | 34 | 3.1 to 3.7 |
| Outpoints / records added a second | | 101,000 / 26,000 | 161,000 / 53,000 |
| A backup of 4.5 GB / its restore to a new group, s | | 56 / 189 | |

A member scans a full block in 40 to **52 ms**, and once of five times in **120**, [by a timer around the scan](../watching.md#starts-restores-and-forty-builders). An armed record takes 400 bytes of disk.

## TLS

`lab/tools/tls-cost target/release/ferro`, once, on three cores of an overloaded machine. The client is Python, and the gateway has TLS on both sides. Each cell is the median and the 99th percentile, in ms.

| | Clear | TLS |
|---|--:|--:|
| A read at a node | 0.22 / 0.44 | 0.24 / 0.48 |
| The same through a gateway | 0.49 / 2.2 | 0.56 / 2.2 |
| A synced change through a gateway | 1.3 / 7.7 | 1.4 / 7.7 |
| A new connection to a node, and a read | 0.77 / 3.6 | 5.8 / 10 |
| A node's reply of 10 MB | 74 / 108 | 84 / 98 |
| `ferro status` of a gateway | 7.2 / 21 | 10 / 41 |
| A fee estimate from the Electrum server | 0.34 / 2.4 | 0.41 / 1.5 |

So keep connections open.

## Congestion

| | Goal | Before | Now |
|---|---|---|---|
| [Blocks until a rescue confirms](../going-price.md) while junk fills only the relays' pools | 1; 3 by gossip | over 6 | 1; 1 to 3 |
| [Estimates that came true](../../docs/wallets.md#fee-estimates): conservative; economical | 95%; 80% | 0 to 82% | 97 to 99%; 90 to 93% |
| [Memory for a waiting package](../memory-for-records.md), B | 250 | 1,400 | 206 as the slope, **290** by the peaks |
| An hour at a third more than blocks hold (`lab/tools/overload`, once, five relays): times that one accepts a transaction | 1.05 | 1.6 | 0.99 to 1.00 |
| Its bytes for each byte | 1.4 | 2.3 | at most 0.97 |
| Its memory's growth in the second half | 2% | 8% | −1, 2, **7, 10, 27%** |
| Its saved file, over the records that it must keep | | | 1.06 to 1.30 × |

Memory follows the records of a relay's own wallets, and the load moves those about: the last relay's grew fourfold.

## Failures

| | Goal | Before | Now |
|---|---|---|---|
| [A group of three](../router.md#measured) whose members fail in turn, before on four busy cores and now on ten: rescue p99, s | 0.3 | 0.16 to 1.0 | 0.12, 0.14, 0.10 |
| Its wallets' acknowledgements, p99, s | 0.45 | 1.6 to 2.1 | 0.16, 0.32, 0.29 |
| Abandonments with no clear answer | 1% | 14 to 36% | 0.02 to 0.06% |
| Packages saved a second through its gateway, in batches, on 14 cores (`ferro bench-saved --group`) | 20,000 | | **15,000, 16,400, 14,500** |
| Refilling a member with 900,000 records in those runs, s | 25 | 70 | 9.8, 9.5, 9.0 |
| [A backup of 900,000](../backup-of-one-moment.md#measured) under 11,700 bumps a second, s | 30 | over 1,600 | 11 |
| [After a minute's partition](../crossing-once.md), *simulated*: rescue p99, s | 0.7 | | **1.2 to 2.0** |
| The slowest package, s | 5 | 18 | **5.3 to 9.6** |
| [Six full blocks undone](../deep-reorganizations.md), on a busy machine: rescue p99, s | 1 | up to 21 | 0.15 to 0.17 |
| Refused or late | 0 | 652 | 0 |
| The slowest template, s | 0.25 | 4.1 | **1.0 to 1.2** |
| A relay's peak, MiB | 800 | 1,400 | **802 to 887** |
| The slowest template while 20,000 transactions return, on a busy machine, ms | 50 | 147 | 37, **88, 135** |

Each linked page has the command. The runs with six blocks undone still fail the gate on deadlines, because the seven empty blocks that
replace them use up three. After a partition, a builder needs 3.3 to 4 s of its 100 Mbit/s for what it missed.

## The pool alone

    cargo run --release --manifest-path lab/baselines/kaspa/Cargo.toml

With 300,000 transactions pooled, three runs on a busy machine. The ratios [depend on the machine](../kaspa-again.md): expect 0.3 to 0.5 for admissions, and 0.05 to 0.08 for a large template.

| | ferro | Kaspa | Ratio |
|---|--:|--:|--:|
| Admission | 2.5–2.9 µs | 6.9–7.4 µs | 0.34–0.40 |
| Admission to a full pool | 4.7–5.9 µs | 15–21 µs | 0.27–0.33 |
| Replacement | 5.9–6.9 µs | 15–17 µs | 0.35–0.46 |
| Template of 180,000 | 24–30 ms | 410–500 ms | 0.05–0.07 |
| Removing a block of 180,000 | 71–87 ms | 2,040–2,320 ms | 0.03–0.04 |
| Memory, body included | 546 B | 2,171 B | 0.25 |
