# The last comparison with f7429a71

**By courier the worst p99 under attack fell from 0.72 to 1.4 s to 0.38 to 0.51, and still misses 0.35. One of our three runs failed its gates.** A relay that only relays costs half, but one with wallets and attackers only a tenth less.

## Under attack, and calm

c4919485 and f7429a71 ran alternately on a machine of 32 cores that did nothing else, with seeds 9441 to 9443. Only a relay with `gossip_verifiers` has changed since. [The output](../../results/comparison/hostile.txt) has every class. Only ours plays the class `revived`, which is left out of the worst.

| | Must | f7429a71 | c4919485 |
|---|--:|---|---|
| `ferro bench --hostile` passed | | 3 of 3 | **2 of 3** |
| The worst p99 by courier, s | 0.35 | 1.40, 0.73, 0.72 | **0.51, 0.42, 0.38** |
| Without a courier | 0.5 | 1.41, 0.62, 0.64 | **8.42, 0.54, 0.64** |
| By `sendrawtransaction` | 1 | 1.45, 0.76, 0.78 | **8.52**, 0.99, 0.62 |
| A relay's CPU, µs a transaction | | 106, 95, 98 | 89, 88, 92 |
| Its mean peak, MiB | 345 | 399, 358, 363 | 333, **370, 346** |
| `ferro bench`: a rescue's p99, s | | 0.178, 0.188, 0.183 | 0.210, 0.184, 0.187 |
| A payment's | | 0.62, 0.63, 0.66 | 0.55, 0.53, 0.54 |
| A relay's CPU | 0.7 of it | 29.2, 30.2, 28.8 | **26.6, 23.9, 26.9** |
| Bytes for each byte, at the median relay; builder | | 1.15; 1.67 | 1.26; 2.06 |

**Seed 9441 is not traced.** Three of 671 ordinary payments were late, and the node with one honest peer took 8.5 s at p99, while the other classes stayed under 2 s. The machine's cores waited 525 s for their host in that run, against 6 to 111 in the others, which proves nothing.
That node is also [slower in the simulator](../overdue-offers.md) since the feed, so it may be ours. Only the report's main lines were kept.

**Against `baseline`**, one `ferro bench --seed 9444` of each ran at the same time, on 16 cores apiece. A rescue's p99 was 3.84 s there and 0.287 s at 69aafbdd, and a relay took 52.7 and 22.7 µs a transaction.

## A relay that only relays

    lab/tools/dense-relays --dense 0-1 --rest 2-4 --relays 7 --seed 21 F7429A71 NEW      # and 22, and 23

The new build is 69aafbdd. Six such runs went at once on cores of their own. [The output](../../results/comparison/dense-relays.txt) has the rest.

| | Must | Goal | Measured |
|---|--:|--:|---|
| Its CPU, as a share of f7429a71's | 0.55 | 0.33 | 0.50, 0.42, 0.46 |
| With `--storm --exits 250` | 0.7 | 0.38 | **0.71**, 0.68, 0.63 |
| Segments a second, with `--builders 40` | 110 | 70 | 52, in one run that passed only 2,350 tx/s |

## Not measured again

A herd with 40 builders on one machine last took 5.2 to 5.5 s, against 4. The simulator's `all-slow` last failed at 12,000 nodes. The cheats in a block, a group's saves and the throughput with real signatures were not run on this code, and nor were five new hostile seeds.

`cargo install --git` and the README's first command each ran the demo from a fresh clone. They took 32 and 22 minutes of CPU on a busy machine, where the goal for the second is 16.
