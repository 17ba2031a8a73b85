# Which relay: announce, push, reconcile, or a mix

## The problem

With the first design (announce every 100 ms, then fetch) a rescue that could not use the courier
took 0.7 to 0.9 s at p99, against 0.18 s for the direct path. Every hop costs a wait for the tick and
three one-way trips. The obvious cures all spend something else: shorter ticks spend CPU, pushing
spends bytes, and a tree trusts whoever sits in it.

## What was built

All of these run at commit 931f933, and were removed by the commit after it.

| Design | Settings at 931f933 |
|---|---|
| **Announce** to every link, then fetch | `express=false,turns_per_tick=64,tick_ms=…` |
| **Turns**: the same, to two outbound and two inbound links a tick | `express=false` |
| **Few**: push each body to two random peers and announce to the rest, as eth/68 does | `express=false,turns_per_tick=64,push_to_few=2` |
| **Tree**: push along a tree that prunes and grafts once a second, after Plumtree | `express=false,turns_per_tick=64,push_tree=true` |
| **Sketch**: on three links in four, reconcile once a second with a rateless IBLT's symbols, after Erlay | `express=false,turns_per_tick=64,reconcile_ms=1000` |
| **Express**: announce everything, and push only `submitpackage`'s packages, only toward the builders | `express=true` (with turns), or `tick_ms=200,turns_per_tick=64` |

    lab/tools/compare-relays real|sim honest|withhold SEED SETTINGS...

The courier is off, and traffic is 3,000 tx/s with bursts. "Withhold" adds a fifth of hostile relays
of four kinds. Every line is in `070efa2:results/relay-designs.jsonl`. No
package was late in any run.

## Real: 32 processes with world latency

Each cell spans three runs, each on an 8-core machine of its own that ran all the designs in turn.
Those machines differ by a fifth in speed and the CPU figures wander by a tenth within one, so only
large CPU differences mean anything. Bytes are the worst run's.

| Design | Rescue p99, s | Payment p99, s | CPU, µs/tx | Bytes | Withheld: rescue p99 | Payment p99 | Bytes |
|---|--:|--:|--:|--:|--:|--:|--:|
| Announce, 50 ms | 0.63–0.71 | 0.64–0.66 | 31–40 | 1.25 | 0.64–0.83 | 0.63–0.85 | 1.27 |
| Announce, 100 ms | 0.67–0.71 | 0.67–0.77 | 28–36 | 1.24 | 0.67–0.96 | 0.67–0.82 | 1.26 |
| Announce, 200 ms | 0.71–0.91 | 0.73–0.96 | 30–36 | 1.23 | 0.74–0.85 | 0.71–0.81 | 1.26 |
| Announce, 400 ms | 0.94–0.98 | 0.93–1.00 | 29–31 | 1.22 | 0.94–1.21 | 0.89–1.17 | 1.26 |
| Turns | 0.79–0.83 | 0.80–0.86 | 33–34 | 1.22 | 0.83–0.94 | 0.81–0.89 | 1.25 |
| Few | 1.04–1.10 | 1.04–1.16 | 40 | 2.20 | 1.04–1.39 | 0.91–1.24 | 2.17 |
| Tree | 0.94–1.08 | 0.89–0.95 | 30–35 | 1.61 | 1.03–1.09 | 1.00–1.06 | 1.72 |
| Sketch | 0.85–1.01 | 0.86–1.01 | 30–36 | 1.22 | 0.88–1.30 | 0.86–1.24 | 1.26 |
| Express, with turns | **0.19–0.36** | 0.74–0.89 | 29–34 | 1.23 | **0.21–0.48** | 0.79–1.02 | 1.26 |
| Express, 200 ms | **0.21–0.30** | 0.74–0.88 | 28–37 | 1.24 | **0.19–0.31** | 0.70–0.84 | 1.27 |

## Simulated: 500 nodes and 40 builders, one seed

| Design | Rescue p99, s | Payment p99, s | CPU, µs/tx | Bytes | Withheld: rescue p99 | Payment p99 | Bytes |
|---|--:|--:|--:|--:|--:|--:|--:|
| Announce, 50 ms | 0.77 | 0.78 | 23.5 | 1.28 | 0.88 | 0.81 | 1.30 |
| Announce, 100 ms | 0.88 | 0.83 | 20.9 | 1.26 | 1.11 | 1.06 | 1.29 |
| Announce, 200 ms | 1.12 | 1.00 | 19.3 | 1.25 | 1.33 | 1.27 | 1.29 |
| Announce, 400 ms | 1.52 | 1.37 | 20.7 | 1.24 | 1.64 | 1.35 | 1.28 |
| Turns | 1.10 | 1.11 | 18.6 | 1.25 | 1.25 | 1.22 | 1.29 |
| Few | 1.38 | 1.40 | 24.3 | 2.26 | 1.62 | 1.65 | 2.06 |
| Tree | 3.46 | 3.29 | 25.4 | 2.33 | 3.76 | 3.00 | 2.17 |
| Sketch | 1.49 | 1.33 | 18.4 | 1.25 | 1.51 | 1.42 | 1.26 |
| Express, with turns | **0.27** | 1.17 | 18.9 | 1.25 | 1.32 | 1.15 | 1.29 |
| Express, 200 ms | **0.28** | 0.99 | 19.5 | 1.26 | 1.43 | 1.33 | 1.29 |

libp2p's gossipsub on the same workload is in [`docs/throughput.md`](runs/throughput.md).

## The choice: announce to every link every 100 ms, with the express path

**Express avoids the problem instead of trading against it.** Only the builders need a rescue in a
hurry. Pushing one along the shortest route to a builder, and from there to the other builders, uses
about forty links of the network's hundred thousand, so it costs nothing measurable. It cut p99 to a
third. It is for `submitpackage` alone, because a push shows roughly where it began, and only while
the courier is off or cold.

It is a hint, not a defence. A relay that claims the best route and swallows pushes takes most of the
gain away at 500 nodes. The package then arrives by ordinary gossip, which is why that has to stay
quick: 100 ms is within 0.15 s of 50 ms for less CPU, and 0.2 s better than 200 ms for about 1.5 µs.

### Later: spare copies

Nothing tells a node that its push was swallowed, short of a receipt that a builder signs. So we tried
sending more than one. These are simulated, with few builders so that routes are as long as in a large
network. A fifth of the relays swallow pushes, and a quarter of those claim the best route.

    ferro sim withhold --nodes 1500 --builders 5 --seconds 6 --tx-per-s 10 --courier off --seed S

| Copies | Rescue p50 and p99, s: seed 1 | Seed 2 |
|---|--:|--:|
| One, along the best route | 0.72, 1.34 | 0.58, 1.31 |
| And one to a builder, from any node that neighbours one | 0.71, 1.34 | |
| That, and the wallet's node uses all its outbound links | 0.24, 1.21 | |
| That instead with a second route at every hop | 0.26, 0.98 | |
| Both, but the wallet's node uses four links | | 0.23, 1.25 |
| Both | 0.23, 0.31 | 0.20, 0.56 |

The rows were switches in a scratch build. What ships (a967fdb) is the last, with all spare copies held to
128 KiB a second at a node, and just one where the node neighbours a builder. Its p99 for seeds 1 to 3 is
0.32, 0.35 and 0.33 s, against 1.34, 1.31 and 1.31. With nobody hostile (`peak`), a relay downloads each
transaction 1.017 times instead of once, in traffic that is nearly all rescues. At 3,000 tx/s
(`peak --nodes 48 --builders 8 --seconds 8 --courier off`) its bytes stay at 1.24 for each byte. Where seven
links of eight are hostile at every node it helps little: the scratch build took the p99 of
`one-honest-peer --nodes 300` from 3.5 to 3.1 s.

## What failed, and our wrong guesses

- **Turns** (cde5f2b, removed in 787682b). We expected that since a package needs only its first few
  links, serving a quarter of them each tick would keep the latency and save three quarters of the
  messages. It was no better on either count than a plain 200 ms tick, and at 12,000 simulated nodes it
  took a payment's p99 from 0.9 to 1.4 s.
- **Messages are not the main cost.** An eightfold change of tick moved real CPU by about 5 µs of 30.
- **Pushing made things slower.** An offer has to wait (300 ms here) to see whether the push is
  coming, or every body arrives twice. Whatever the pushes miss pays that wait at each hop, and p99 is
  made of exactly those. The tree had the best median with 32 nodes, but with every node a source it
  had not settled in the 12 s of a 500-node run. A longer run or better tuning might settle it; it
  would still hand a subtree to each hostile relay.
- **Sketches had nothing to save.** Offers are eight bytes, and all of them together are about 0.2 of
  the 1.24. A coded symbol is eleven bytes, 1.75 are sent for each difference, and at 3,000 tx/s what is
  in flight is a large part of each set.
