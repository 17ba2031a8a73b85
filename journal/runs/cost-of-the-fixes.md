# What the fixes cost

Each [bug's page](../bugs/README.md) has the cost of its own fix, and the [changelog](../../CHANGELOG.md) has the changes of format, wire and availability.
This page has what they cost together.

    ferro bench --hostile

33d1d67 and 5bcf3a1, timed alternately on 32 otherwise idle cores of a virtual machine. 5bcf3a1 has most of the fixes, but not the later ones to gossip and to the
courier's budget. Its [recorded profile](../profile-guided.md) is still that of the old code.

| Three runs, in order | 33d1d67 | 5bcf3a1 |
|---|---|---|
| The worst class's p99 by courier, s | 0.61, 0.93, 0.43 | **1.13, 2.12, 1.18** |
| By gossip alone | 1.71, 1.38, 0.92 | 2.33, 1.96, 1.05 |
| By `sendrawtransaction` | 3.42, 2.33, 2.20 | 5.45, 2.78, 1.76 |
| The p99 by courier during the reorganization | 0.61, 0.33, 0.39 | **1.13, 2.12, 1.18** |
| Rescues that were late, of 2,291 | 0, 0, 0 | 0, 0, 0 |
| Timed ordinary transactions that were late | 4, 0, 0 | 0, 0, 0 |
| Ordinary calls with no answer, of some 270,000 transactions | 0, 0, 0 | **6,684, 6,854, 319** |
| A relay's mean CPU for each transaction, µs | 94, 84, 80 | 90, 108, 68 |
| A builder's | 156, 157, 155 | 171, 170, 153 |
| The flooded builder's growth, MiB | 357, 361, 332 | 334, 328, 357 |
| The gates | **failed**, passed, passed | passed, passed, passed |
| The machine's wait for its host's cores, s | 209, 45, 15 | 327, 281, 54 |

The host was busy, and more so for 5bcf3a1, so most differences prove nothing. Two showed in every run. A rescue by courier takes over a second during the
six-block reorganization, against a goal of 0.5 s. And some ordinary calls get no verdict. The likely cause of both is that a node which is three blocks behind, or
has been stalled for a second, now holds its calls and then answers -28. That was not traced.

The calm benchmark, the time to start and the memory of a full pool have not been measured again.
