# Three revisions of the wire in one network

    tools/mixed-network OLDEST NEWER NEWEST --builders 012 --relays 012

The programs were `33d1d67` (0), `999a5e3` (1) and `a926e15` with a model review's first cures (2). Each digit is a node. The network starts on the oldest, and is upgraded node by node.
Then come payments, packages, ladders that are outbid, a block from each builder, packages while each builder is paused, 2,200 packages from each relay, and 9,200 transactions a second for ten seconds.
All ran on three shared cores.

| Builders | Relays | Courier | Undelivered | Blamed | Links closed while calm | Payments that went by courier | Slowest rescue under load, s |
|---|---|---|--:|--:|--:|--:|--:|
| 012 | 012 | on | 0 | 0 | 0 | 0 of 3 | 1.38 |
| 222 | 012 | on | 0 | 0 | 0 | 0 of 3 | 0.48 |
| 001 | 222 | on | 0 | 0 | 0 | 3 of 3 | 0.26 |
| 22 | 012 | off | 0 | 0 | 0 | | 0.25 |
| 01 | 222 | off | 0 | 0 | 0 | | 1.32 |

The third row is why builders should be upgraded first. An earlier pass without the load gave the same.
No run had a rival of over 62 transactions, or builders without addresses. That old peers get no LongRival and no Roll was checked only by reading.
