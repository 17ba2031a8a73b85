# Storms

What the network does under replacement loops, orphan floods, deep reorganizations and relays that
withhold. `ferro attack --help` lists the attackers.

## Simulated

### At 1,000 nodes

    tools/storms FERRO DIR     # ferro sim SCENARIO --nodes 1000 --seconds 14 --tx-per-s 179 --courier on|off

That is 6% of peak traffic, with 20 rescues a second and 40 builders, and in `everything` the full mass exit of 250 a second.
These are **one run each**, with seed 1. The node is that of fbc0984, or of 3f23300 for `everything` and `hostile`. Each cell has the figure with the courier, and then
without. The output is in `070efa2:results/storms`.

| Scenario | Rescue p99 of the worst class, s | Slowest of any, s | Late | Timed | Violations | Downloads of each body |
|---|--:|--:|--:|--:|--:|--:|
| `peak` | 0.18 / 0.24 | 0.92 / 0.83 | 0 / 0 | 435 | 0 / 0 | 1.00 / 1.00 |
| `bumps` | 0.18 / 0.21 | 0.92 / 0.79 | 0 / 0 | 436 | 0 / 0 | 1.25 / 1.26 |
| `orphans` | 0.18 / 0.22 | 0.91 / 0.88 | 0 / 0 | 435 | 0 / 0 | 1.01 / 1.02 |
| `mischief` | 0.18 / 0.48 | 0.88 / 1.23 | 0 / 0 | 435 | 0 / 0 | 1.17 / 1.21 |
| `reorg` | 0.18 / 0.22 | 0.86 / 0.88 | 0 / 0 | 431 | 0 / 0 | 1.10 / 1.11 |
| `pins` | 0.18 / 0.25 | 0.92 / 0.87 | 0 / 0 | 484 | 0 / 0 | 1.00 / 1.00 |
| `withhold` | 0.18 / 0.24 | 0.90 / 0.82 | 0 / 0 | 436 | 0 / 0 | 1.04 / 1.05 |
| `everything` | 0.18 / 0.24 | 0.84 / 0.78 | 0 / 0 | 4,096 | 0 / 0 | 1.09 / 1.10 |
| `hostile` | 0.19 / 0.50 | 1.00 / 1.46 | 0 / 0 | 471 | 0 / 0 | 1.26 / 1.26 |
| `split-pools` | 0.18 / 0.27 | 7.96 / 7.52 | 0 / 0 | 435 | 0 / 0 | 0.71 / 0.73 |
| `one-honest-relay` | 0.18 / 2.62 | 2.62 / 3.20 | 0 / 0 | 436 | 0 / 0 | 1.00 / 1.00 |
| `one-honest-peer` | 11.08 / 8.96 | 12.42 / 9.63 | **77** / 0 | 436 | 0 / 0 | 1.00 / 1.00 |
| `islands` | 0.18 / - | 8.60 / - | 0 / - | 436 | 0 / - | 1.00 / - |
| `shared-island` | 0.47 / - | 8.17 / - | 0 / - | 506 | 0 / - | 1.00 / - |
| `splits` | 1.01 / 1.01 | 1.27 / 1.01 | 0 / 0 | 2,553 | 0 / 0 | 1.05 / 1.07 |

`split-pools` has pools of 2,000,000 vbytes. The slowest are mostly ordinary payments, which go by gossip. In `everything`, the slowest of 16 pinned rescues took 0.18 / 0.23 s.
The slowest cycled one took 0.01 / 0.01 s, which was 0.81 / 0.73 s from the withdrawal, and its whole absence was 2.07 / 2.16 s.

- **`one-honest-peer` fails**, and is listed in [`tools/expected-storm-failures`](../../tools/expected-storm-failures). Its honest links form a
  tree. Their delay alone is 2.8 to 3.3 s on the longest path, and each hop takes an offer, a request and a delivery. It gets worse with size.
- **An island's payments take over 8 s** of the ten, since its node first waits to see whether gossip delivers them. In `split-pools` the slowest payments take nearly as long.
- **`hostile` is harder on a small network**, where the flooded nodes carry more of the traffic. With `--nodes 100`, rescues by courier had a p99 of 4.2 s and a payment
  took 9.2 s. `push-clog` has a wallet's node deliver so much junk that its couriers wait at the network card.
- **Bump loops cause second downloads**: a quarter of the honest bodies come twice. They raise a relay's CPU by over 40% at this thin traffic, against a goal of 20%.
- `ferro sim faults --nodes 12` passed seeds 1 to 300 at 317f14b, and 1 to 150 at 50f7a0d.

### Older: at 12,000 nodes

**These are from before gossip, the intake and saved packages were rewritten**, just before 9331ab3 was rebased, and are all in
`070efa2:results/simulated.jsonl`. That file also has runs of `everything` and `one-honest-peer`.
We have withdrawn those, because [the scenarios were too kind](../strict-scenarios.md).

    ferro sim SCENARIO --nodes 12000 --seconds 14 --seed S --courier on|off

A run took two to three minutes on 8 cores and 11 to 22 GiB. **The background traffic is thinned** to 179 tx/s, 6% of peak, with
20 rescues a second: every pool holds every transaction, and no more fits in 24 GiB. The attacks run at their full rates. There are
40 builders. Each cell spans seeds 1 to 5.

| Scenario | Courier | Rescue p99, s | Slowest of any, s | Late | Violations | |
|---|---|--:|--:|--:|--:|---|
| `peak` | on | 0.177 | 1.15 | 0 of 2,192 | 0 | The slowest are ordinary payments, whose p99 is 1.0 to 1.1 s. |
| | off | 0.29–0.32 | 1.10 | 0 of 2,192 | 0 | |
| `bumps` | off | 0.30–0.33 | 1.15 | 0 of 2,196 | 0 | Three loops. The median node downloads 7.0 to 9.6 versions a second of one, over all its links. The best is at the builders in 0.45 to 0.83 s. |
| `orphans` | off | 0.76–0.93 | 1.09 | 0 of 2,194 | 0 | 1.00 downloads of each body, and at most 711 KiB parked at any node. Hostile relays swallow some pushes. |
| `reorg` | off | 0.29–0.35 | 1.13 | 0 of 2,190 | 0 | About 2,500 transactions, of which a node downloads 2 to 5 again. The longest turn is 3 ms. |

Bumps raised a relay's CPU by **9 to 27%** at this thin traffic, against a goal of 20%. With the full
3,000 tx/s it was 3%. At full rates, on as many nodes as fit (seed 1):

| `ferro sim …` | Rescue p99, s | |
|---|--:|---|
| `peak --nodes 500 --seconds 14 --courier off` | 0.33 | 3,000 tx/s; 25.4 µs/tx and 1.27 bytes per byte |
| `bumps --nodes 500 --seconds 14 --courier off` | 0.38 | 26.1 µs/tx; 11.9 versions a second over all of a node's links |
| `reorg --nodes 1000 --seconds 16 --tx-per-s 1500` | 0.178 | 19,925 transactions; longest turn 18 ms; 37 downloaded again |

![Rescue time, bytes and CPU against the number of nodes](against-size.svg)

That is `ferro sim peak --nodes N --seconds 14 --tx-per-s 179`, drawn by `070efa2:tools/plot-results`. Costs
for each transaction are higher than at peak, because the same messages carry fewer transactions.

### How far the simulator is from real processes

This comparison is of the same age.
`ferro sim peak --nodes 48 --builders 8 --seconds 180 --block-interval 60` is the network and the
traffic of `ferro bench`. The real figures are those of [calm.md](calm.md).

| | Simulated | Real |
|---|--:|--:|
| Rescue p50 and p99 by courier, s | 0.140, 0.176 | 0.136, 0.178 to 0.184 |
| By gossip alone | 0.184, 0.244 | 0.153, 0.230 to 0.233 |
| p99 while a block connects, by courier | 0.25 | 0.22 to 0.29 |
| p99 of ordinary payments | 0.75 | 0.90 to 1.01 |
| A relay's bytes for each byte | 1.25 | 1.27 |
| A relay's CPU, µs a transaction | 23 | 31 to 35 |
| A full block, from the first node to the last, s | 8 | 2.4 to 2.8 |

Times and bytes agree closely, but real payments are slower, since a relay lets its messages gather.
**CPU is understated by a quarter or more**: the table of costs is rough,
and has no entry for the thread that saves packages. Blocks are three times slower in the simulator. Its
links have 100 Mbit/s where loopback has no limit, but we have not checked that this is the whole reason.

Under floods it errs both ways. All of a host's links share one queue at its network card, where TCP would give each a share, and
the daemon's metering of links is not simulated.

## On real processes

**Everything in this section was measured at or before e160449, and not repeated.** [`ferro bench --hostile`](../../lab/README.md) has taken its place.

These are 48 real nodes, 8 of them builders, with world latency and 3,000 tx/s, all on **one 8-core
machine** together with the load and the attackers. Several machines of one type ran side by side.

**The machine is part of the result.** A calm run leaves it a quarter idle at its busiest, and
whenever a block comes, 48 nodes want those 8 cores at once. That alone puts the p99 of a calm run
at 0.5 to 1.0 s. So the tables also give the p99 of the rescues that met no block. With the usual
bursts of 10,000 tx/s even a calm run reached 1.17 s, so these runs have none.
[The page on many hosts](../../lab/load/README.md) shows how to give the nodes more machines.

The commands below use:

    BENCH="ferro bench --burst-rate 0"
    SHORT="$BENCH --block-interval 20 --blocks 2"

Each attack prints a line of JSON before the report, and the counts come from there. Where a cell
has several figures, they are separate runs, with seeds from 1 unless it says otherwise. No run had a
late package or a violation, except the last one on this page. The commits were 0c5fd2e to a3c29d0.

| Scenario | Reach | Met? |
|---|---|---|
| `bumps` | paid for; ≤ 10 versions a second; best in 10 s | yes |
| | p99 and CPU rise ≤ 20% | CPU yes, in the complete series; p99 yes with the courier, **no** by gossip alone |
| `orphans` | ≤ 1.05 downloads; nothing lost; bounded | yes |
| `reorg` | valid templates, no conflict, no second download | yes |
| | no template call over 100 ms | **no** at 48 nodes to a machine, on 8 cores or on 32 with other attacks; yes at 12 |
| `one-honest-peer` | none late | yes, by gossip alone too |
| `everything` | no violation, none late | yes |
| | none past its deadline, **extended** from 3 blocks to 13 | only if the new branch has full blocks |
| | p99 ≤ 1 s with the courier, ≤ 3 s without | **no** on 8 cores: 1.1 to 1.8 s, and 2.4 to 3.04 s; yes on 32 |

### Bumps

`$SHORT --attack bumps [--courier off]`, in turn with `$SHORT`. One loop pushes 500 versions a second
at 8 relays, and listens at 16 other nodes, which include the builders.

| | p99 (s) | p99 away from blocks | Relay CPU (µs/tx) |
|---|---|---|---|
| calm, courier | 0.52, 0.60, 0.75 | 0.18, 0.18, 0.18 | 26.8, 26.6, 26.6 |
| bumps, courier | 0.61, 0.59, 0.46 | 0.18, 0.18, 0.18 | 27.4, 26.8, 26.9 |
| calm, gossip | 0.98, 0.93, 0.53 | 0.22, 0.28, 0.24 | 30.7, 30.7, 27.0 |
| bumps, gossip | 1.13, 1.25, 1.06 | 0.24, 0.22, 0.22 | 30.9, 32.9, 29.5 |

By gossip alone the p99 was higher under bumps in all three pairs, by 15% to 100%, and all of the
rise was at blocks. An earlier series on that machine lost two of its six runs to a taken port, and
left 0.49 and 0.96 s calm (26 and 27 µs), against 0.88 and 1.07 s under bumps (33 µs, which is 23%
more). That machine slowed down meanwhile, as its later calm runs show.

A listening link carried **1.8 to 1.9 versions a second**. No version waited more than **2.6 s** until
each listener had offered it or a better one. All replacements together paid 5 sat for each byte, and
`bumps` itself pays exactly 1; the pool's model test checks them one by one. With `bumps-underpaying` the 8 targets refused nearly every version and
paused the sender; the nodes counted 31,789 replacements, about as many as in a run with no loop.
With `bumps-split` a link carried 1.9 versions a second, and no link was paused.

### Orphans

`$SHORT --attack orphans [--courier off]`. Four attackers send 8 relays 1,000 orphans a second each.
In the honest traffic, 30% of parents pay less than the floor.

| | p99 (s) | Away from blocks | Downloads of each honest body | Delivered | Peak memory |
|---|---|---|---|---|---|
| courier | 0.70 | 0.18 | 1.023 | 100% | 154 MiB |
| gossip | 0.63 | 0.21 | 1.022 | 100% | 147 MiB |
| gossip, `orphans=64` | 0.84 | 0.24 | 1.031 | 100% | 168 MiB |

Downloads are `downloaded − refusals` over that less `downloaded_twice`. Calm runs peak at 139 to
158 MiB, and the stated bound on parked packages is 0.5 MiB a link. Full pools are worse: with
`--scarce` and a bump loop, 3 to 13% of downloads were second copies.

### A reorganization

`$BENCH --scarce --blocks 1 --reorg rushed --attack bumps [--courier off]`. Six blocks with 23,000
transactions are outgrown by seven nearly empty ones, which double-spend 100 of their coins. Two
builders are asked for templates back to back, and check each one by making a block of it.

| | All switched (s) | Slowest template (ms) | Invalid | Conflicts left | Rescue p99 (s) |
|---|---|---|---|---|---|
| courier (seed 1, twice) | 3.6, 6.2 | **190, 536** | 0 of 431 | 0 | 0.98, 2.5 |
| gossip (seed 1, twice) | 2.4, 5.6 | **164, 291** | 0 of 459 | 0 | 0.70, 2.1 |
| `--nodes 12 --builders 4` (seeds 1, 2, 1) | 1.0, 1.1, 1.2 | 65, 68, 77 | 0 of 729 | 0 | 0.15, 0.16, 0.15 |

At 48 nodes the machine was 0 to 10% idle at its busiest. The second figures are from a3c29d0 on
another machine; which of the two made them worse is not known. Returned transactions were not
downloaded again: in the first run a node admitted 21,600 more transactions than it usefully
downloaded, which is about the 23,300 less the 2,600 that the new branch confirmed.

### One honest peer

    $SHORT --hostile-outbound 7 --attack withhold=1 --attack withhold-stall=2 \
        --attack withhold-gone=2 --attack withhold-route=2 [--courier off]

Every node starts with seven of its eight outbound slots held by hostile relays. The eighth links
form a random tree, and the builders keep their links to each other. The relay that withholds
everything loses its links after 30 s, and is dialled again.

| | p50 (s) | p99 | Max | Late | Peer bytes per byte |
|---|---|---|---|---|---|
| courier | 0.14, 0.16 | 0.69, 0.53 | 0.88, 0.72 | 0 | 1.41, 1.43 |
| gossip | 1.43, 1.38 | 3.49, 2.44 | 4.05, 2.88 | 0 | 1.50, 1.47 |

In these runs a relay that claimed the best route swallowed the express push, so gossip alone was left to
its ticks. Nodes now send [spare copies](../relay-design.md#later-spare-copies) along other routes.

### Everything

    $BENCH --scarce --blocks 1 --mass-exit 250 --attack bumps --attack orphans \
        --attack withhold=3 --attack withhold-stall=3 --attack withhold-gone=3 \
        --attack withhold-route=3 --hostile-outbound 2 --reorg WHICH [--courier off]

Twelve of the 60 nodes withhold. The mass exit is ten times what a block holds, so in all these runs **the deadline is
extended from 3 blocks to 13** ([why](../../lab/README.md#what-is-eligible)).

**On a 32-core machine**, at d2bb46b, with `--reorg raced --pins`, once each. `--pins` adds 54 contested
closes, whose attacker uses `submitpackage` too. **The pinned and cycled times are too kind**: `--pins` then counted a rescue
as arrived when its rival confirmed. It now counts that as never, and times a cycle as the simulator does.

| Courier | p99 (s) | Max | Pinned, p99 | Cycled, p99 | Late | Past the deadline | Slowest template (ms) |
|---|---|---|---|---|---|---|---|
| on | 0.19 | 0.41 | 0.42 | 0.18 | 0 | 0 | **158** |
| off | 0.91 | 1.58 | 0.84 | 0.78 | 0 | 0 | **119** |

Once more at 32049f9, with the courier off: p99 0.39 s, the slowest 0.65 s, none late or past its deadline, no violation,
and a slowest template of **147** ms.

The first two each undid 23,700 transactions, with no violation, invalid template or conflict left. The template waited
for the pool, which then followed a reorganization in one step. It now [prepares in slices](../prepared-tips.md).

**On the 8-core machine**, without pins. It had 0 to 6% idle at its busiest in every run.

| `--reorg` | Courier | p99 (s) | Max | Late | Past the deadline |
|---|---|---|---|---|---|
| none | on | 0.18 | 0.23 | 0 | 0 |
| none | off | 1.30 | 1.73 | 0 | 0 |
| `raced` (seeds 1, 1, 2) | on | **1.14, 1.75, 1.77** | 1.7, 2.9, 2.5 | 0 | 0 |
| `raced` (seeds 1, 1, 2) | off | 2.38, 2.94, **3.04** | 4.1, 4.5, 5.2 | 0 | 0 |
| `rushed` | on | **1.46** | 2.3 | 0 | **852** of 15,899 |
| `rushed` | off | 1.32 | 2.6 | 0 | **896** of 15,899 |

`rushed` came first, and fails. Its seven blocks hold 2,600 transactions, when some 10,000 transactions
of the mass exit are waiting, and deadlines are counted in blocks. `raced` was added to test that
explanation: it is the same with full blocks, and no deadline was missed. It does not replace
`rushed`, because full blocks confirm again much of what was undone, which leaves the pools less to do.

### The other attacks

`$SHORT --courier off --attack KIND`, once each. All ordinary traffic was delivered.

| Kind | p99 (s) | Away from blocks | Peak memory | What the nodes did |
|---|---|---|---|---|
| `slots` | 0.74 | 0.23 | 141 MiB | evicted 10,177 links |
| `slow-reader` | 0.43 | 0.20 | **365 MiB** | 2,319 pauses; 156 links ended |
| `clusters` | 0.44 | 0.22 | 138 MiB | 2,233 pauses |
| `garbage` | 0.96 | 0.22 | 152 MiB | 1,337 bans |
| `signatures` | 0.99 | 0.32 | 142 MiB | 1,314 bans |
| `blocks` | 1.04 | 0.23 | 145 MiB | 1,304 bans |
| `parentless` | 0.58 | 0.21 | 145 MiB | asked it for relatives 29,385 times |

Slow readers cost 215 MiB there, because the limit of 128 MiB counted the bytes that were waiting,
and not the memory that held them. It now counts what the buffers have allocated. With
`--nodes 4 --builders 1`, once each on a shared machine, the relays' mean peak was 141 MiB calm,
349 MiB under attack before the change, and 294 MiB after it. That was still 25 MiB over the
limit, because a backlog was one buffer that doubled, and left holes behind. It is now kept in pieces of
one size. With the same flags, three times each in turn, the mean peak was 153, 142 and 144 MiB calm;
284, 282 and 290 MiB under attack before that change; and 269, 269 and 273 MiB after it. So slow readers
now cost about the limit, which counts only buffers: each link also has some state of its own.

`conflicts`, `collisions` and `chatter` are in
[the journal](../hostile-peers.md), before and after the defences that they led to.

### A reorganization of ample blocks

`ferro bench --nodes 5 --builders 3 --burst-rate 0 --blocks 7 --reorg scheduled` undoes 975,000 transactions. Once each, on a
busy machine (raw output: `070efa2:results/tip-change`):

| | e160449 | 50f7a0d |
|---|--:|--:|
| Slowest rescue that arrived | 17.7 s | 0.48 s |
| Slowest acknowledgement | 17.2 s | 0.50 s |
| All nodes switched | 33 s | 13 s |
| Eligible packages refused or late | 708 | **413** |
| Slowest template | 1.9 s | **1.5 s** |
| A relay's peak memory | 1,609 MiB | **1,263 MiB** |

Nodes go on saving and sending while [the pool prepares](../prepared-tips.md). **Both runs fail the benchmark's gates**, for the
reason that an earlier, larger run shows.

That was `ferro bench --nodes 12 --builders 4 --blocks 7 --reorg scheduled --attack bumps`, once, with bursts,
on the code of e52c86e.

Six blocks with 993,730 transactions were undone. All nodes had switched after 30 s, on a machine with
no idle time. The slowest template call took 4.1 s, none of 16 was invalid, no conflict was left, and
a node downloaded 44,000 bodies meanwhile. Relays peaked at 1,411 MiB.

What returned is well over twice a relay's pool, so the floors jumped past what the workload, which
had expected empty pools, was paying. The report counts 498 wrong answers. The one that it
shows is an eligible package refused under the floor, and the run kept no history. 652 packages
count as late, refused ones included, and the slowest rescue that did arrive took 21 s. On the nearly
empty branch, 7,469 of 8,255 rescues missed their deadlines.

#### Were those answers wrong?

The same shape was run small, with a history, on the code of be13c87 and a shared machine. What is
undone is 2.2 to 2.5 times a pool, and here the builders' pools are as small as the relays'.

    ferro bench --nodes 6 --builders 3 --blocks 12 --block-interval 5 --rate 1000 --reorg scheduled \
        --attack bumps --set pool.max_vbytes=2800000 --seed SEED --history FILE
    ferro check FILE

Every answer that the report calls wrong was then compared with fees and sizes worked out from the
history's raw transactions.

| | Seed 1 | Seed 2 |
|---|---|---|
| Answers that the report calls wrong | 319 | 211 |
| Of those, `mempool min fee not met`, quoting the true fee and size of a chunk that is under the quoted floor | 319 | 211 |
| The floors that the three relays quoted just after they switched (sat/vB) | 12.8, 12.9, 8.9 | 13.5, 13.4, 13.4 |
| Rule 2's floor, estimated by filling a pool with the best unconfirmed submissions | 12.3, 12.3, 8.4 | 13.1, 13.1, 13.1 |
| Replies that `ferro check` finds untrue | 0 of 58,100 | 0 of 58,204 |
| Acknowledged | 51,041 | 53,284 |
| Of those, neither confirmed nor replaced by their sender's bump at the end | 0 | 0 |
| Acknowledged, eligible, and over 10 s late | 51 | 21 |

**In these runs the answers are right, and the workload's expectation is not.** Rule 8 returns the old
branch, rule 6 evicts down to the cap, and rule 2 lifts the floor over what was evicted. The workload
fixes its safe feerate beforehand, here 2.25 sat/vB, and knows nothing of reorganizations. The estimate
of the floor is a little low; it takes each submission alone, so no child lifts an earlier parent. The
last such refusal came 20 s after the switch, as the floor fell. (In that version it halved with each block.)

The late ones paid less than the new floor too, so promise 3 did not cover them meanwhile. Each came
back by itself, within 1.5 s of the last refusal that quoted a floor above it. `ferro check` counts
them as late all the same, since it takes the workload's word on what is eligible. It also flags the
step back that the drill itself orders from one builder.

No check was changed, so these runs still fail. The cost to a user is real: a reorganization that
overfills the pools raises the price of a rescue for several blocks.

## With carriers, at 639adf65

These are the runs of `tools/storms`, with `--seconds 14 --tx-per-s 179`. On a crowded machine, none of its first eight had ended after 19 minutes, so we stopped it. All 40 then ran on 120 nodes with seed 8311, and 16 on 1,000 nodes with seed 8312, before time ran out.
All that ended passed, so none was compared with 070efa2. Each cell has the worst class's p99 and the slowest package, in seconds. An empty one was not run to its end.

| Storm | 120 nodes | Without couriers | 1,000 nodes | Without couriers |
|---|---|---|---|---|
| `everything` | 0.18; 0.77 | 0.30; 0.78 |  |  |
| `hostile` | 0.61; 1.61 | 0.89; 1.61 |  |  |
| `hostile-junk` | 5.66; 5.77 | 5.39; 6.85 |  |  |
| `junk` | 0.18; 1.64 | 0.91; 1.66 |  |  |
| `mischief` | 0.23; 1.59 | 0.22; 1.58 |  |  |
| `splits` | 0.76; 2.02 | 0.51; 0.76 |  |  |
| `split-pools` | 0.21; 0.54 | 0.31; 0.52 | 0.29; 0.48 | 0.25; 0.47 |
| `one-honest-peer` | 2.54; 2.91 | 2.76; 3.43 | 3.99; 4.22 | 3.38; 3.95 |
| `one-honest-relay` | 0.18; 1.78 | 2.19; 2.30 | 0.35; 2.31 | 3.04; 3.38 |
| `withhold` | 0.18; 0.90 | 0.27; 0.71 | 0.28; 1.09 | 0.26; 0.89 |
| `pins` | 0.18; 0.43 | 0.21; 0.41 | 0.24; 0.45 | 0.22; 0.43 |
| `reorg` | 0.18; 0.40 | 0.22; 0.39 | 0.30; 0.44 | 0.23; 0.44 |
| `sudden-reorg` | 0.18; 0.50 | 0.22; 0.39 | 0.30; 0.44 | 0.22; 0.45 |
| `orphans` | 0.18; 0.47 | 0.22; 0.59 |  |  |
| `bumps` | 0.18; 0.47 | 0.21; 0.36 |  |  |
| `peak` | 0.18; 0.48 | 0.21; 0.41 | 0.23; 0.50 | 0.23; 0.42 |
| `droppers` | 0.18; 1.69 | 2.19; 2.30 |  |  |
| `bad-builders` | 0.18; 1.19 | 0.94; 1.04 |  |  |
| `spies` | 0.18; 0.47 | 0.22; 0.39 |  |  |
| `islands` | 0.18; 7.97 |  |  |  |
| `shared-island` | 0.18; 1.74 |  |  |  |

`hostile-junk` is listed as failing on 1,000 nodes, for [a builder's downlink](../bugs/flood-fills-a-builder-s-downlink.md). 070efa2 does not have that storm.

`delivery_model.py --seeds 8401 8500` passed 100 histories in `ordinary`, 99 in `scarce`, 99 in `courier_off` and 98 in `island`. All four failures were [one bug](../bugs/old-reason-stays-under-the-floor.md), since fixed.
Three of them were played three times more, and failed 8 times of 9, and 5 of 9 at c6894f14. The 400 were not run again after the fix.

## After the fixes to delivery

All are with seed 1. At 6cbef27b, 13 of the 40 ran on 1,000 nodes before time ran out. Twelve passed: `peak`, `splits`, `bad-builders` and `one-honest-peer` with and without couriers, and `islands`, `shared-island`, `droppers` and `one-honest-relay` with them.

**`droppers` without couriers failed:** 3 of 140 scattered payments never arrived. Its graph left 22 of the 960 relays with no honest path to any builder, which predicts three, and no protocol could help those. We did not confirm that they were the sources.
Each build draws another graph. Two runs of it at 5c6418f6 did not end in time.

With [searches](../searches.md) and [the changes for lagging builders](../silent-builders.md#in-the-simulator), 34 ran on 120 nodes and all passed. That build audited pools less often. `mischief`, `everything` and `hostile-junk` did not run to their end.
