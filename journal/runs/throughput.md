# Throughput, overload, and gossipsub

Everything here ran as real processes over loopback, on 8-core AMD EPYC virtual machines that did nothing
else, in release builds without LTO unless it is said. Each figure is **the worst of three runs** (`--seed 1` to `3`), and
the things compared ran alternately. *Before* is 38533b6, run with `--program`. *After* is that with the
changes described in [journal/overload.md](../overload.md) and
[journal/signatures-off-the-main-loop.md](../signatures-off-the-main-loop.md), and no others.

## How much one node passes on

| `ferro throughput ...` | | Passed on, tx/s | Arrived | p99, all | p99, rescues | Pauses | CPU µs/tx (main loop) |
|---|---|---|---|---|---|---|---|
| `--rate 50000 --seconds 10` | before | 49,900 | all | 0.63 s | 0.56 s | 0 | 12.3 (12.0) |
| | after | 49,700 | all | 0.61 s | 0.58 s | 0 | 11.8 (11.5) |
| `--rate 90000 --seconds 8` | before | 60,800 | 89% | never | 1.55 s | 119 | 7.5 (7.4) |
| | after | **89,700** | all | 0.64 s | 0.57 s | 0 | 7.4 (7.2) |
| `--rate 60000 --seconds 6 --feeders 1` | before | 36,300 | all | 35 s | 0.60 s | 0 | 9.8 (7.5) |
| | after | **58,200** | all | 0.67 s | 0.58 s | 0 | 7.5 (7.3) |
| `--rate 30000 --seconds 8 --ecdsa` | before | 15,000 | all | 34 s | 1.98 s | 0 | 72.5 (68.0) |
| | after | **29,700** | all | 0.62 s | 0.57 s | 0 | 74.8 (17.6) |

The last pair ran under `taskset -c 0-3`, so the feeders and sinks shared the node's four cores. A rate a
little under the one asked for, with everything arriving in time, is the traffic's own unevenness. The
machine's speed drifted between rows, so compare CPU only within a pair.

## Past capacity

Two linked nodes are each offered nearly three times what they can take, and their pools fill:

    ferro throughput --rate 250000 --seconds 8 --nodes 2 --pool-vbytes 75000000 --set courier.enabled=false

| | Before | After | After, with the courier |
|---|---|---|---|
| Passed on, tx/s | 54,700 | 80,900 | 79,700 |
| Passed on within 2 s: the dearest fifth | 80% | 99.8% | 99.8% |
| The cheapest fifth, at most | 0.5% | 6% | 6% |
| p99 of rescues, from the wallet to the builder | 0.08 s | 0.08 s | 0.04 s |
| p99 of rescues by ordinary gossip, across one node | never | 1.34 s | 1.02 s |
| Peak memory | 357 MiB | 361 MiB | 367 MiB |
| Pauses of honest peers, at one node | 158 | 0 | 0 |
| Requests wrongly timed out, at one node | 1,655 | 11,300 | 4,250 |
| Settled after the traffic stopped | 35 s | 0.5 s | 0.5 s |

Without the courier, the wallet's rescues take the express path. *Settled* means that each pool has stopped
growing, and holds all that is over its floor in a sample of 5,000 chunks.

When the limit is signatures and the pool has room, nothing falls under the floor, and all that was shed must
be found again. `taskset -c 0-3 ferro throughput --rate 120000 --seconds 4 --ecdsa` passed on 50,000 a second,
including all of the dearest fifth within 2 s. Rescues crossed in 1.08 s at p99. Everything arrived, but the
last of it 43 s after the traffic: sweeps are slow.

Local clients can overload a node too. With `--rate 1000 --seconds 8 --callers 200`, two hundred of them send
batches of `sendrawtransaction` as fast as they are answered:

| | Before | After |
|---|---|---|
| p99 of `submitpackage` | 1.43 s | 0.09 s |
| Payments taken, a second | 63,000 | 70,700 |

Every payment is a saved package, so memory follows their number: 772 MiB after eight seconds.

## Against gossipsub

libp2p 0.57's gossipsub with its default mesh, against whole ferro nodes with the courier off. Both get
world delays and the same workload, with 20 rescues a second, for 30 s. Gossipsub's nodes keep no pool and
check nothing.

### At 3,000 tx/s

All nodes share one machine of 8 cores. ferro is 186967a, and both were built with thin LTO.

    cargo build --release
    cargo build --release --manifest-path lab/baselines/gossipsub/Cargo.toml
    lab/baselines/gossipsub/compare 12 2 --rate 3000 --burst-rate 0     # and 24 4; and both with bursts

| Nodes; links | Bursts of 10,000 | | Rescues, p50 / p99, s | Ordinary, p50 / p99, s | Lost | A relay's CPU, µs/tx | Bytes a byte | Machine busy |
|---|---|---|--:|--:|--:|--:|--:|--:|
| 12; 11 | no | gossipsub | 0.10 / 0.14 | 0.11 / 0.14 | 0 | 168 | 6.2 | 77% |
| | | ferro | 0.11 / 0.15 | 0.36 / 0.49 | 0 | 60 | 1.12 | 33% |
| | yes | gossipsub | 0.11 / 1.32 | 0.12 / 1.47 | 0 | 154 | 5.9 | 78% |
| | | ferro | 0.11 / 0.16 | 0.36 / 0.49 | 0 | 56 | 1.11 | 31% |
| 24; 16 | no | gossipsub | 1.07 / 3.14 | 1.03 / 2.90 | 0.35% | 115 | 5.3 | 100% |
| | | ferro | 0.16 / 0.38 | 0.44 / 0.79 | 0 | 46 | 1.23 | 46% |
| | yes | gossipsub | 1.56 / never | 1.68 / never | 4.2% | 106 | 5.5 | 100% |
| | | ferro | 0.16 / 0.42 | 0.44 / 0.76 | 0 | 44 | 1.23 | 47% |

Times are until every builder has it. *Lost* had not reached a builder when the run ended, which for
gossipsub is 6 s after the traffic. *Busy* is typical of the traffic's 30 s, and includes ferro's load generator.

**Only the first pair compares the protocols' speed.** There gossipsub is as quick for rescues and over three
times as quick for payments, at nearly three times the CPU and five and a half times the bytes. In the other
pairs it has run out of processors: with 12 nodes during the burst, and with 24 throughout. Those show what
its cost does to a machine, and not how it would do with a core for each node. A ferro relay costs more here
than in the calm benchmark, and ten or twenty of them share all the wallets.

The same machine had been quicker twenty minutes earlier, with ferro at a7b6117. The first pair then cost
152 and 44 µs, and the last had a p99 of 3.7 and 0.31 s. With only 8 nodes, gossipsub's p99 in bursts was
0.29 s, and ours 0.15. Every run (`070efa2:results/gossipsub.txt`) is kept.

To see whether ferro itself had slowed, we timed the two commits alternately on an idle machine of 32 cores,
through seven blocks. A relay cost 53.1, 50.4 and 49.6 µs at a7b6117, and 52.2, 54.1 and 50.3 at 186967a: no
difference beyond the noise.

    ferro net up --dir D --nodes 12 --builders 2 --block-interval 15 --latency world --courier off &
    ferro load --dir D --seconds 75 --rate 3000 --burst-rate 0 --no-history --mine-at-end --seed 72

### At 600 tx/s, with nodes that withhold

24 processes, of which 4 are builders, with about 16 links each and a burst of 2,000.

    cargo run --release --manifest-path lab/baselines/gossipsub/Cargo.toml -- --rate 600 --withholders 5

    ferro net up --dir D --nodes 19 --builders 4 --latency world --courier off &
    ferro attack withhold --dir D --identities 5 --seconds 55 &
    ferro load --dir D --rate 600 --seconds 30 --mine-at-end

| | Gossipsub | ferro | Gossipsub, 5 of 24 withhold | ferro, 5 of 24 withhold |
|---|---|---|---|---|
| Rescues to every builder, p50 / p99 | 0.14 / 0.16 s | 0.16 / 0.21 s | 0.14 / 0.17 s | 0.16 / 0.20 s |
| Ordinary payments, p50 / p99 | 0.14 / 0.16 s | 0.53 / 0.74 s | 0.15 / 0.17 s | 0.55 / 0.94 s |
| A relay's CPU, µs a transaction | 220 | 50 | 210 | 49 |
| Bytes received for each byte | 7.2 | 1.27 | 5.5 | 1.27 |

Here gossipsub is quicker, and costs four times the CPU and four to six times the bytes. Neither comparison
is exact:

- ferro's figures include its pool, RPC, disk and blocks, and its times include polling every 5 ms.
- ferro's wallets hear answers, so they also bump and spend change. Its nodes' regions are random, and
  gossipsub's are spread evenly.
- Gossipsub's withholders are in the mesh from the start, and are silent. Ours join afterwards, so they hold
  fewer of the links that honest nodes chose, and they announce what they will not deliver.

[journal/gossipsub.md](../gossipsub.md) says what else was not tried.
