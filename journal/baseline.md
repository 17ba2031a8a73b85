# The baseline

Later versions are measured against **dc12cad**, which is tagged `baseline`, with `ferro bench`. It is
the first commit at which a rescue went from a wallet to a block on a real network. It has the pool,
gossip by announce and fetch, blocks, saved packages and RPC, and no courier, express path or tuning.

All figures are of 48 real nodes with 8 builders and world latency, at 3,000 tx/s for three blocks.

| Command at dc12cad | p50, s | p99 | Slowest | Late | Relay, µs/tx | Bytes per byte | Peak MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| `ferro bench` | 0.509 | 1.461 | 2.943 | 0 | 57.0 | 1.24 | 261 |
| | 0.523 | 1.192 | 1.936 | 0 | 55.6 | 1.24 | 262 |
| | 0.545 | 1.366 | 2.397 | 0 | 56.0 | 1.24 | 261 |
| `ferro bench --scarce` | 0.606 | 2.292 | 3.895 | 0 | 115.4 | 1.65 | 100 |

The first three ran on a 32-core machine that did nothing else, alternately with a later version: see
[performance.md](runs/calm.md). The scarce run shared its machine with heavy builds, and its
load generator was up to 1.1 s late, so its times are an upper bound and no yardstick.

Our very first attempt ran both at once on a machine with a load of over 200. Rescues took up to 25 s,
and we stopped it. That was how we learnt that a rescue waited behind every ordinary call that had
queued before it ([overload](overload.md)).
