# The second run of 12,000 nodes

## The questions

[The first run](run-of-12000.md) failed on eleven slow builders, and its apparatus failed beside them. The [rule for short builders](short-builders.md) has since run only on one machine.

1. **The rehearsal:** do forty real builders with stolen cores, and hosts of 52 relays, carry every rescue through the storm with the build that is to run? Does the mended lab make every fault on time? One machine has neither the tunnel nor forty networks to narrow. The smallest cluster with full hosts has 56 machines.
2. **The run:** is any rescue late among 12,000 nodes, with the first run's seed, timetable, workload and density? No rehearsal has 9,600 couriers at each builder, or a feed that is many hops deep.

## What changed in the merge

| The first run | Cause | Now |
|---|---|---|
| One judge counted 523 missed deadlines in the cut, and the other skipped all 2,011 | By reading, the merge counted from the lowest tip that any witness began on. That was builder 0's, which stayed on a branch of its own. So the 25 s of rescues before the first block had deadlines that had already passed, and `ferro check` had no chain. | It counts from the lowest such tip that leads to the highest block |
| 12,963 transactions counted as undelivered, where about 680 were in question | One host was a block behind. Its nodes agreed with each other, so it took stock at once, and the merge then counted the builders' whole backlog too. | A host has the same 30 s for an announced block as for a single slow node. Only what exceeds the backlog is counted, which fails the same runs. |
| 565 transactions could not be asked about | Each was asked about once | It is asked about until the same minute is over |
| Nothing showed a builder's bans or unread bytes | | Each builder's metrics are kept every 5 s, with six profiles of its host |

The -28 of a node that lags still counts as a wrong answer, since a wallet that gets it is not served.
