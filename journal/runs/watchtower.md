# A watchtower's load

A watchtower, or a large channel operator, may have to close every channel at once. This is what one
node does under that load, alone or in [a group](../../docs/replication.md).

    cargo run --release -- bench-saved --seed 1        # about 3 minutes and 2 GiB

The benchmark starts one real process with a relay's pool, and saves 900,000 commitments with their
children while fees rise. About 200,000 fit in the pool. The rest are evicted, and wait under the
floor. It then times 60,000 more, one call each, kills the node, starts it again, and checks the state
of all 960,000 records. Last it lists them all, and imports them into an empty store.

## Figures

Real release builds, on a 32-core machine that other work kept at a load of 50 to 75. The two versions ran at
the same time, so compare them with each other: on an idle machine the replies of an earlier one had a p99 under 3 ms.
The three figures in a cell are seeds 1, 2 and 3 (raw output: `070efa2:results/watchtower.txt`).

| | Goal | e160449 | 96b922b |
|---|---|---|---|
| Reply at 2,000 durable packages a second: p50, ms | | 2.3, 4.9, 2.6 | 2.5, 5.4, 2.6 |
| p99, ms | under 20 | 15.5, 23.3, 16.2 | 16.3, 23.8, 16.2 |
| CPU of the whole process for each, µs | | 161, 136, 160 | 173, 145, 175 |
| Saving in batches, thousand packages a second | | 17.4, 17.7, 26.1 | 18.3, 17.7, 26.1 |
| A block of 2,000 of them, built and applied, ms | | 64, 47, 27 | 44, 48, 31 |
| From the kill to the first answer, s | under 10 | 4.5, 4.3, 4.1 | 4.5, 4.0, 4.0 |
| From the kill until the best 1,000 are pooled, s | | 4.6, 4.4, 4.8 | 4.6, 4.1, 4.1 |
| Peak memory, pool included, MiB | | 1,378, 1,394, 1,367 | 753, 744, 784 |
| The same after the restart | | 1,377, 1,361, 1,361 | 664, 669, 660 |
| Listing them all, s | | | 18, 18, 17 |
| Importing them all, s | under 120 | | 23, 14, 18 |
| Records lost or in a wrong state | 0 | 0, 0, 0 | 0, 0, 0 |

Run again on a quieter machine (seeds 11 to 13, e160449 against 4c01cf6), batches went from 28–30 to 31–36 thousand a second and the
replies' p99 from 3.2–4.3 to 2.6–3.4 ms. CPU for each call was again 6 to 8% higher, and the peak before the restart was 840 to 950 MiB.

A block costs time for the packages that it touches, and next to none for the others. With 900,000 the pool
is full, so each block also makes room for waiting packages to come back.
