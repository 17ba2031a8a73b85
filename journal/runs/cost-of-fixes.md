# What the fixes since 5c6418f6 cost

`ferro bench --hostile --seed 7101` ran on release builds of 5c6418f6 and c9988f61, alternately, on 32 virtual cores. The fixes were measured together, and some came later.

| Runs 1, 2, 3 | 5c6418f6 | c9988f61 |
|---|---|---|
| Gates | all passed | all passed |
| Worst p99 by courier, s (goal 0.4) | 0.446, 0.426, 0.381 | 0.345, 0.388, 0.332 |
| Without a courier (goal 0.8) | 0.559, 0.501, 0.581 | **0.886, 1.25**, 0.377 |
| Its class | one-peer, one-peer, ladder | one-peer, one-peer, ladder |
| By sendrawtransaction (goal 1.5) | 1.21, 1.15, 1.13 | 1.13, 1.12, 1.27 |
| Late rescues, of 2,294 | 0, 0, 0 | 0, 0, 0 |
| Late ordinary payments | 0/722, 0/706, 0/686 | 0/691, 0/700, 0/705 |
| Pre-block p99: courier | 0.471, 0.256, 0.331 | 0.449, 0.561, 0.288 |
| no courier | 1.01, 0.456, 0.581 | 1.03, 1.48, 0.377 |
| sendrawtransaction | 0.984, 0.864, 1.13 | 0.983, 1.21, 1.03 |
| p99 to reply: courier | 0.135, 0.253, 0.220 | 0.187, 0.202, 0.214 |
| no courier | 0.122, 0.125, 0.134 | 0.149, 0.200, 0.162 |
| sendrawtransaction | 0.231, 0.298, 0.393 | 0.377, 0.366, 0.355 |
| Relay's mean CPU, µs/tx | 96, 96, 94 | 98, 94, 96 |
| Builder's | 200, 199, 189 | 199, 203, 213 |
| Relay's mean peak memory, MiB | 363, 365, 371 | 388, 375, 374 |
| Builder's | 673, 682, 642 | 642, 665, 670 |
| Ordinary delivered, % | 99.89, 99.99, 100.00 | 100.00, 100.00, 99.84 |
| Reorganization's switch, s | 4.93, 4.13, 3.73 | 3.30, 2.43, 4.77 |
| Wall, s | 131, 133, 130 | 136, 130, 133 |
| Host CPU, s | 2150, 2109, 2030 | 2070, 2055, 2120 |
| Wait for the host's CPUs, s | 86, 12, 21 | 41, 50, 22 |

`ferro bench-saved --packages 120000 --seconds 10` ran in the same way.

| Runs 1, 2, 3 | 5c6418f6 | db634a6a |
|---|---|---|
| CPU for a save, µs | 318, 299, 256 | 351, 310, 313 |
| p99, ms | 3.5, 3.0, 2.8 | 3.1, 2.9, 2.7 |
| In batches, thousands a second | 29.7, 35.3, 42.4 | 29.2, 33.5, 34.5 |

The hostile benchmark ran again later, with the same seed. Every run passed its gates, and nothing was late.

| Runs 1, 2, 3 | 5c6418f6 | 01eaf238 |
|---|---|---|
| Worst p99 by courier, s | 0.338, 0.431, 0.354 | **0.546, 0.944, 0.613** |
| Its class | pinned, pinned, ladder | the reorganization, each time |
| Without a courier | 0.387, 0.771, 0.395 | 0.569, 0.928, 0.779 |
| By sendrawtransaction | 1.19, 1.28, 0.907 | 1.03, 1.49, 1.15 |
| Host CPU, s | 2137, 2093, 2158 | 2067, 2104, 1984 |
| Wait for the host's CPUs, s | 20, 98, 116 | 28, 41, 296 |

A third comparison, again with that seed, had a noisy host. No rescue was late, but the first run of each release failed its gates.

| Runs 1, 2, 3 | 5c6418f6 | d8ae4bfd |
|---|---|---|
| Late ordinary payments | **10 of 899**, 0, 0 | **19 of 860**, 0, 0 |
| Worst p99 by courier, s | 0.765, 1.21, 3.59 | 1.34, 0.762, 1.14 |
| Without a courier | 3.29, 1.25, 3.77 | 1.46, 0.944, 1.64 |
| By sendrawtransaction | 3.39, 2.03, 3.70 | 3.21, 1.81, 1.64 |
| Host CPU, s | 2748, 2383, 2385 | 2576, 2284, 2223 |
| Wait for the host's CPUs, s | 289, 22, 108 | 373, 57, 158 |

`taskset -c 0-23 ferro bench --seed 7201` and `taskset -c 24-31 ferro bench-saved --group --seed 7201` then ran side by side, again with the releases alternating. Both exited with 0 every time. The calm runs passed their gates and delivered everything, none of it late, and the refilled member had every package.

| Runs 1, 2, 3 | 5c6418f6 | bcd92f3d |
|---|---|---|
| A rescue's p99, s (p50 always 0.153) | 0.181, 0.179, 0.179 | 0.179, 0.181, 0.180 |
| The longest | 0.398, 0.238, 0.203 | 0.206, 0.217, 0.237 |
| A payment's p50 | 0.298, 0.318, 0.339 | **0.405, 0.374, 0.365** |
| Its p99 | 0.600, 0.581, 0.587 | **0.626, 0.724, 0.602** |
| p50 to reply | 0.005, 0.005, 0.005 | 0.007, 0.007, 0.007 |
| p99 to reply | 0.090, 0.083, 0.087 | 0.093, 0.092, 0.094 |
| Relay's mean CPU, µs/tx | 29.5, 27.7, 26.8 | 27.8, 29.8, 28.0 |
| The busiest relay's | 71.2, 70.6, 66.4 | **78.4, 80.0, 75.0** |
| Builder's mean | 63.1, 62.2, 59.7 | **64.7, 69.7, 66.0** |
| Relay's mean peak memory, MiB | 255, 258, 253 | 259, 259, 262 |
| Builder's | 289, 285, 281 | 285, 284, 288 |
| A group's saves in batches, a second | 12,295, 14,377, 13,489 | **10,399, 9,308, 11,230** |
| CPU for a save, µs: leader | 122, 107, 113 | **143, 156, 134** |
| followers | 82/84, 78/79, 78/77 | **99/102, 110/108, 94/92** |
| gateway | 64, 63, 65 | 73, 80, 70 |
| builder | 55, 47, 50 | 62, 67, 57 |
| Refilling a member, s | 9.1, 6.5, 5.7 | 8.6, 11.3, 9.3 |
| A save meanwhile, ms: p50 | 4.0, 4.6, 3.7 | 4.2, 5.9, 6.1 |
| p99 | 106, 70, 33 | 109, **496**, 100 |
| longest | 201, 213, 198 | 181, **667**, 157 |
| Wall for both, s | 225, 222, 216 | **255, 269, 253** |
| Host CPU, s | 2142, 2062, 2020 | 2199, 2335, 2182 |
| Wait for the host's CPUs, s | 3, 20, 3 | 4, 73, 14 |

By the medians, a group saves 23% fewer packages a second, and the pair of commands takes 33 s longer. Neither is traced to a change, and the two commands were not timed apart.
