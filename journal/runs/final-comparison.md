# The final comparison with 070efa2

[`results/comparison`](../../results/comparison) has the script and the output. All builds had LTO and their commit's profile, except the simulator at c6894f14.

## `ferro bench --hostile`

Each group of rows had a virtual machine of 32 cores to itself. *Stalled* is how many core-seconds it waited for its host. Times are p99s in seconds: by courier, without one, and by `sendrawtransaction`. No rescue was late.

| Commit | Seed | Late payments | The worst class | The acknowledgement | Ordinary transactions | Stalled |
|---|--:|--:|---|---|--:|--:|
| e47be1d3, with an outdated profile | 24321 | 0 of 708 | 2.14; 2.20; 2.41 | 1.69; 1.32; 2.32 | 256,301 | 72 |
| e47be1d3 | 24322 | **5 of 707** | 0.344; 0.448; 1.12 | 0.111; 0.135; 0.287 | 254,603 | 99 |
| | | | | | | |
| 070efa2 | 24341 | **12 of 792** | 1.42; 2.74; 3.66 | | 280,956 | 403 |
| 639adf65 | 24341 | 0 of 669 | 0.391; 0.853; 0.821 | 0.200; 0.091; 0.230 | 238,722 | 77 |
| 070efa2 | 24342 | 0 of 838 | 2.60; 2.31; 3.86 | | 294,174 | 183 |
| 639adf65 | 24342 | 0 of 667 | 0.261; 0.372; 0.984 | 0.071; 0.076; 0.136 | 228,774 | 38 |
| 070efa2 | 24343 | 0 of 804 | 4.53; 4.61; 8.07 | | 284,982 | 340 |
| 639adf65 | 24343 | 0 of 668 | 0.297; 0.594; 1.09 | 0.078; 0.116; 0.113 | 229,151 | 24 |
| | | | | | | |
| 639adf65 | 24344 | **2 of 710** | 0.683; 1.40; 1.52 | 0.347; 0.308; 0.497 | | 741 for these four and a calm run |
| 639adf65 | 24345 | 0 of 761 | 0.628; 0.719; 1.19 | 0.312; 0.483; 0.481 | | |
| 639adf65 | 24346 | 0 of 686 | 0.538; 0.624; 1.14 | 0.218; 0.194; 0.392 | | |
| 639adf65 | 24347 | 0 of 701 | 0.382; 0.455; 1.24 | 0.128; 0.188; 0.226 | | |

The goal was ten passes in ten runs, and we have six in seven. The two late payments were not traced. Each commit ran under its own attackers, and 070efa2's benchmark does not report acknowledgements.
Two things favour the newer code: its host stalled it less, and its runs were shorter, with a fifth fewer ordinary transactions.

## The other comparisons were lost

The calm benchmark, ECDSA, the herd, throughput, blocks and density were to alternate three times, with seeds 24311 to 24313. We had rehearsed the script at 977ec14a.
A later move of the tools rewrote one of its variables along with the paths, and we did not run it again before the real call. The unset variable made it delete its own output, so six calm runs left no figure, and the rest never started.
There was no time to repeat them. The script is mended, and the manual gives the rehearsal's one run, which was stalled for 221 core-seconds.

dc12cad ran those three seeds, and Kaspa's pool ran beside c6894f14's, earlier and on another machine.

## The profile

639adf65 ran with and without its profile in one network of ten nodes, on three cores of a busy machine. A relay took 41.3, 42.2 and 43.1 µs a transaction with it, and 49.8, 48.6 and 51.5 without. The outdated profile was not timed.

## 12,000 simulated nodes

    ferro sim SCENARIO --nodes 12000 --seconds 14 --tx-per-s 30 --seed SEED

| Scenario | Seed | Commit | Late | p99; slowest, s | Verdict |
|---|--:|---|--:|--:|---|
| `one-honest-relay` | 24201 | c6894f14 | 0 of 554 | 0.32; 1.56 | passed |
| | 24202 | c6894f14 | 0 of 550 | 0.31; 1.29 | passed |
| | 24203 | c6894f14 | 0 of 559 | 0.26; 1.25 | passed |
| | 24204 | 639adf65 | 0 of 569 | 0.44; 1.28 | passed |
| | 24205 | 639adf65 | 0 of 550 | 0.21; 1.31 | passed |
| `hostile` | 24101 | c6894f14 | 0 of 528 | 0.39; 1.72 | passed |
| | 24102 | c6894f14 | 0 of 565 | 0.21; 4.36 | **failed**: "a pool was only 0% full", which was not traced |
| | 24103 | 639adf65 | 0 of 528 | 1.12; 2.15 | passed |

There was no time for `hostile`'s seeds 24104, which was stopped, and 24105. One `hostile` took 2 to 4 core-hours and up to 25 GiB, and one `one-honest-relay` about one core-hour and 10 GiB.

## Later tables

These compare f7429a71's development with earlier releases. Bold marks a missed goal.

**This table is not a fair comparison.** Its last column is one run of `results/comparison/run others` at 977ec14a, before this release's last changes and with an outdated profile. Up to three benchmarks shared a noisy machine.
070efa2's figures are from earlier runs on other machines, some with other settings.

| | Goal | Limit | 070efa2 | 977ec14a |
|---|--:|--:|--:|--:|
| A relay's CPU with `--ecdsa`, on nine nodes, µs a transaction | 75 | 57 | 106 | **151** |
| `--herd 15000` on ten nodes: the closes' p99; their acknowledgement's, s | 2 | 1 | 2.2; 1.0 | 1.79; 1.60 |
| `ferro throughput --ecdsa` on one core, tx/s | 15,000 | 17,000 | 13,800 | **11,400** |
| On eight cores | 100,000 | 136,000 | 49,000 | **61,600** |
| Connecting a full block that is already pooled, ms | 100 | 65 | 230 to 280 | **123 to 159** |
| `lab/tools/block-cost`: a relay's CPU for a full block, s | 0.15 | 0.065 | 0.4 | **0.43 to 0.89** |
| `lab/tools/density`, 28 relays on two cores: a full block reaches the median one, s | 5 | | 20 | 4.5 to **5.5** |

`ferro bench --seed 7201` ran on 24 cores, and `ferro bench-saved --group --seed 7201` beside it on the other eight.

| Runs 1, 2, 3 | Goal | 5c6418f6 | This release, at bcd92f3d |
|---|--:|---|---|
| A rescue's p99, s | 0.18 | **0.181**, 0.179, 0.179 | 0.179, **0.181**, 0.180 |
| A payment's, by `sendrawtransaction` | 0.6 | 0.600, 0.581, 0.587 | **0.626, 0.724, 0.602** |
| A relay's CPU, µs a transaction | 13 | **30, 28, 27** | **28, 30, 28** |
| A builder's CPU | | 63, 62, 60 | 65, 70, 66 |
| A group's saves, thousands a second | | 12.3, 14.4, 13.5 | 10.4, 9.3, 11.2 |
| Refilling a member with 900,000, s | | 9.1, 6.5, 5.7 | 8.6, 11.3, 9.3 |
| A save's p99 meanwhile, ms | | 106, 70, 33 | 109, 496, 100 |

These were single runs on a busy machine.

| | Goal | 070efa2 | This release |
|---|--:|--:|--:|
| `ferro bench --outages`: the p99 at a node that has just started; woken, s | 1 | 2.3; 2.3 | 0.58; 0.44 |
| The p99 as a quarter of the nodes vanish | 0.5 | 0.15 | 0.15 |
| `--hostile --own-cores`: the worst p99 by courier | 0.22 | | **0.41** |
| `--herd 15000` with 40 builders on one machine: the p99 | | | 6.3 |
| `lab/tools/many-couriers`: a builder's CPU with 9,600, ms a second | 130 | 215, under a lighter load | **301** |
| What it sends, MB/s | 3 | 8.7 | 2.2 |
| All are linked again after its restart, s | 15 | | 13.8 |
| `lab/tools/catch-up`: an empty relay is ready behind 100 full blocks, s | | 56 to 65 | 9.2 to 9.5 |
