# What gossip costs, and what could go

*Since replaced by [slow gossip](slow-gossip.md).*

Two aims were missed here. **Gossip is not smaller, and it is still slower than at e160449.** The output is in `070efa2:results/putting-off.txt`.

## Throughput

Real, release builds, alternated on a busy machine: `ferro throughput --rate 90000 --seconds 8 --seed 951` and `952`.

| Program | Passed on, a second | CPU, µs each | p99 of all, s | Second copies | Longest turn, ms |
|---|--:|--:|--:|--:|--:|
| e160449 | 88,100; 90,000 | 8.9; 7.2 | 0.43; 0.18 | 0 | 20; 12 |
| edc33df | 71,500; 72,900 | 16.4; 16.1 | 22.5; 21.7 | 5% | 30; 31 |
| 09d4bc4 | 85,600; 85,200 | 10.1; 10.5 | 1.0; 1.1 | 4 to 5% | 19; 21 |

The last row also has other changes of the same day, to the main loop and the intake. At `--rate 40000`, with only the first three changes below, one run each cost 11.3, 13.8 and 11.5 µs in that order.

The cost has a cliff. Once the main loop is full, offers are queued without being looked up. By their turn they are no longer recent, and each copy is sought in the pool. `perf` showed where that went:

- **Three cache misses in a row for each lookup** took 11%. Only the first was prefetched. Now a batch takes each step together.
- **The heap of queued offers** took 5%. Feerates are one byte, so it is now a bucket for each.
- **The pacer put every offer of a flood through two trees**, even when all could go. Now it does so only with those that must wait. A tick's offers also leave in slices.
- **A verdict found its entries cold again.** They are prefetched once more.

The light lane was 20 MiB/s, or 68,000 payments a second. It is meant to be what a core can admit, so it is now 40. That doubles the bound on free relay of light junk.
`ferro throughput` now waits while the sinks are still receiving, and fails if one lacks anything that is over the floor.

What is left is flat. The intake's queue takes about 6%.

**The second copies are traced, and not cured.** In a run at 80,000 a second with counters added, 19,110 of the 19,146 requests that others stopped waiting for had been delivered, and stood in our own intake.
We think that each feeder's quota is set by its pace while it has the node to itself, so that eight quotas are far over half a second of work. Waiting longer for a delivery would let a spoiled copy hide a rescue.

## Size

Without tests, `gossip/` went from 6,095 lines to 6,487. We switched off 34 mechanisms, one at a time, and ran gossip's tests.

| What noticed | Mechanisms |
|---|---|
| A test of gossip or of the node | 21 |
| No test, and it was deleted | Express's watch on carried coins. It let a counterparty's double spend rank a rescue last. |
| No test, nor a storm of 100 nodes | An orphan's wait for its parent; ranking by a later offer; ranking by the courier |
| No test, and no storm was run | The gap between pages when behind; reminders; the list of what a block confirmed; the names of carried packages; strangers' shared allowance for pushes; their smaller answer about coins; three details of putting off |

We kept those twelve. Each is 3 to 40 lines, and answers an attack that we can describe or a measurement on real processes. Together they would not undo the growth. No large part is covered by another:
eager relay, express and its ranking, the deferred sync and the pacer's third for the oldest each have tests that only they pass. The shared attack scripts were not run with anything switched off.

One merger looks real, and was too late to try. A peer's credit, its lapse and its free copies all say "once for each offer". One more set of peers in each recent entry would say that exactly.
