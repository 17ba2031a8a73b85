# The pool's performance

    cargo bench -p ferro-pool                                          # a minute
    cargo run --release --manifest-path lab/baselines/kaspa/Cargo.toml    # two to four minutes, after its build

The first prints every figure of ours. The second runs our pool and Kaspa's (`kaspa-mining` 2.1.0)
alternately on the same traffic, and prints the ratios. A word after `--` keeps only the scenarios
whose name contains it.

## Results

Real CPU time, kernel included, at b2c86df, on an otherwise idle AMD EPYC virtual machine whose host
had other tenants. Each command ran three times, by turns. 300,000 transactions are pooled unless the
row says otherwise. A range is over every seed of every run, and a ratio is between the medians of one run.

| | ferro | Kaspa | Ratio in each run | Goal | Ratio at 231bdf9 |
|---|--:|--:|--:|---|--:|
| Admission | 3.1–4.9 µs | 9.5–14.4 µs | 0.31–0.43 | ≤ 0.6: met | 0.41–0.43 |
| Admission to a full pool | 7.0–10.8 µs | 23–33 µs | 0.24–0.32 | ≤ 0.5: met | 0.39–0.52 |
| Replacement | 7.0–11.0 µs | 17–25 µs | 0.41–0.46 | ≤ 0.5: met | 0.39–0.53 |
| Template of 3,300 | 0.66–1.13 ms | 16–28 ms | 0.04–0.06 | ≤ 0.1: met | 0.05 |
| Template of 180,000 | 30–48 ms | 920–1,340 ms | 0.03–0.04 | ≤ 0.1: met | 0.06–0.07 |
| Removing a block of 3,300 | 5.7–9.6 ms | 40–59 ms | 0.15–0.21 | | 0.14–0.17 |
| Removing a block of 180,000 | 92–144 ms | 2,450–3,460 ms | 0.04–0.05 | ≤ 0.2: met | 0.05 |
| Memory, body included | 577 B | 2,171 B | 0.27 | ≤ 800 B: met | 0.27 |
| Slowest 1,000 admissions, growing to 1,000,000 | 7.3–14.1 ms | 2,220–3,200 ms | under 0.01 | ≤ 20 ms: met | 0.01 |

The last column is from a quicker machine, where we admitted in 2.2 to 2.8 µs and the same Kaspa in 5.2 to
6.5. So **the better ratios may be the machine's doing**, and two of those goals were missed there in some
runs. The rows below come from the first command, and their last column from that quicker machine too.

| | ferro | Goal | At 231bdf9 |
|---|--:|---|--:|
| Admission at 100,000 | 2.9–4.6 µs | | 2.3–3.0 |
| Admission at 1,000,000 | 4.9–7.6 µs | | 3.3–4.4 |
| The second over the first | 1.07–1.85; medians 1.25–1.74 | ≤ 1.5: **missed** by 5 seeds of 9 | 1.21–1.83 |
| Linearizing 64 from cold, mean | 10–14 µs | ≤ 50 µs: met | 12–15 |
| The slowest of 7,000 | 42–67 µs | ≤ 250 µs: met | 53–78 |
| 20,000 returned by 6 blocks: template on the new tip | 67–121 ms | ≤ 100 ms: **missed** by 3 seeds of 9 | 62–75 |
| The same, all in hard clusters of 64 | 70–112 ms | ≤ 100 ms: **missed** by 2 seeds of 9 | 62–101 |
| All chunks optimal, in both | within 1 ms more | ≤ 500 ms: met | the same |
| A bump in a loop, every version kept: the first 1,000 | 3.1–4.9 µs | | 3.2–6.2 |
| The next 99,000 | 4.5–6.0 µs | | 3.6–4.5 |
| The costliest refusal we know of | 11–13 ms | | 8–12 |
| The same with a quote | 27–31 ms | | 23–38 |

## What limits it

Waiting for memory. An admission touches the txid table, the table of spent outputs and the chunk
index, each at a random place; in a profile those three are about half its time. So the figures move
with the neighbours: the same admission took from 1.5 µs to over 4 µs on a shared machine within one
hour, and on the idle one above most figures jump between two speeds, half as much again apart. A
replacement or an eviction does all of that twice. [The journal](../pool-memory.md) has what was tried.
