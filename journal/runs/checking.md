# What checking costs a builder

All on three shared cores of a busy machine, without link-time optimization, and once each. So only the sizes mean much.
*Before* is `999a5e3`. *After* has the courier of `5fe1d3c` in the simulator and for 900,000 packages, and that of `9b2e8f0` elsewhere.

## 12,000 nodes

`ferro sim peak --nodes 12000 --seconds 14 --tx-per-s 30`, seed 1. It has 40 builders and wallets at 400 nodes, and takes 6.6 GB.

| | Before | After |
|---|--:|--:|
| Late, of 403; violations | 0; 0 | 0; 0 |
| Rescue p99; the slowest package, s | 0.32; 0.91 | 0.37; 1.00 |
| A builder's CPU in the whole run, s | 0.93 | 0.94 |
| Bytes that it received, MB | 2.1 | 2.1 |

The simulator thins the traffic, and most of its nodes carry nothing. So a real builder got 12,000 links that each check a package every round, at 3,000 transactions a second:
`lab/tools/many-couriers FERRO IDLE_COURIERS --carrying --net "--nodes 4 --builders 2"`. It answered 4,000 checks and sent 1,010 summaries a second, for 194 ms of CPU a second. One with 400 links took 111. Nothing was late.

## One node with 900,000 packages

`lab/tools/watchtower-receipts FERRO`. Both pools hold them all. The counts are of 1,000 packages, taken evenly.

| | Before | After |
|---|--:|--:|
| The builder has, 20 s after the last was saved | 1,000 | 1,000 |
| Receipts then, and after 120 s | **63, 65** | 942, 992 |
| Meanwhile the builder takes, each second | 24 to 31 ms, 92 to 157 kB | 20 to 33 ms, 92 to 135 kB |
| After its restart it has, at 20, 60 and 120 s | 210, 563, 1,000 | 214, 574, 1,000 |
| Receipts then | 29, 82, **85** | 31, 85, 388 |
| Meanwhile it takes, each second | up to 66 ms, 1.5 MB | up to 92 ms, 1.7 MB |
| Receipts for what it lacked, in 12 looks | 0 | 0 |

Every record got its turn, and the builder was never swamped. The missing receipts were [a bug](../bugs/receipts-expire-without-watches.md).
A builder that restarts needs two minutes to get that many back, with gossip's help, and their receipts take longer: the run ended before all had one.

## Other runs of that code

| Command | Result |
|---|---|
| `ferro bench --hostile --nodes 10 --builders 4 --rate 300 --seconds 15 --scale 25` | Passed. None of 1,273 was late. By courier the p99 was 0.58 s at the flooded builder, and 1.35 s in the reorganization. |
| `ferro sim faults --seed 35001 --seeds 60` | The first 34 passed. It was stopped there for lack of time. |
| `ferro faults --seed 625 --rate 500 --latency world --builders 3 --kinds pause,partition,kill,restart --at-once 3 --gap-ms 300`, at `cae0c14` | Passed, with no `rescues/outrun`. |
| `lab/tools/starved-builder FERRO --no-credit --cut-every 100`, with its four attacks: `--busy 6 --rate 1000 --each-second 5`, and `--busy 10 --rate 3000 --each-second 10` | **It did not show [the bug](../bugs/courier-without-credit-falls-behind.md), before or after.** Every package had its receipt within 1.3 s. The attackers had only two cores, which they shared with the load. |

## Every payment by courier

Two builders that are cut off, or that lie, make every node send every payment by courier. A model review's build gave up on gossip for each payment, and ran `ferro sim peak --block-interval 60`, seed 1.

| | Late | Rescue p99, s | A builder's CPU, µs a transaction | Bytes that it received for each byte |
|---|--:|--:|--:|--:|
| `--nodes 12 --builders 3 --tx-per-s 3000 --seconds 30`, as usual | 0 | 0.16 | 12 | 1.15 |
| The same, with every payment by courier | 0 | 0.16 | 29 | 1.95 |
| `--nodes 300 --builders 6 --tx-per-s 1000 --seconds 20`, likewise | 0 | 0.18 | 69 | 2.81 |

## Builders that are seconds late

`ferro sim hostile --nodes 16 --builders 3 --tx-per-s 3000 --seconds 30 --block-interval 60`, seed 1. That is every attack with traffic that is not thinned, and **every version fails it**: even a block takes 18 s to cross the network. At 300 tx/s, where 154 of 944 are late, the cause is that [hostile couriers fill one builder's downlink](../bugs/flood-fills-a-builder-s-downlink.md): none is late if that alone is ten times as fast. The runs below were not traced separately.

| | Late, of about 900 | Rescue p50, s | Rescue p99, s |
|---|--:|--:|--:|
| `33d1d67` | 203 | 4.4 | 12.3 |
| `999a5e3` | 212 | 4.6 | 19.7 |
| `369422f`, which [takes a late link for slow](../bugs/courier-without-credit-falls-behind.md) | **633** | 13.4 | 24.1 |
| The same, with every payment by courier | 600 | 13.6 | 23.0 |
| The same, with the narrow window and the new reasons to dial turned off | 222 | 4.9 | 18.6 |
| The window stays open for 15 s after a burst of answers | 271 | 5.1 | 23.2 |
| A link is slow only if a pair is answered apart, as now | 226 | 5.1 | 17.7 |
