# One loop, and receipts that stand

## The problem

With [carriers](carriers.md), `ferro bench --hostile` failed its gates, and [receipts lagged](bugs/receipts-lag-through-carriers.md). We guessed that builders' passing on queued behind gossip.
A throwaway build logged each hop of sampled parcels, and each second's messages and turns, in one run of 48 nodes on a crowded machine. It showed other causes.

| At each builder, even one that nobody attacked | A second |
|---|--:|
| Urgent requests, of which about 20 were rescues. The rest were bump loops and junk, which carriers copied to all | 1,500 to 3,100 |
| Messages of questions, from renewals and from payments that gossip had overtaken | 600 to 5,100 |
| Share of a core that its main thread got | 0.2 to 0.6 |

## Decisions

The options were reasoned, and only the chosen ones were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What keeps a signed receipt true? | Each statement names the last one that had a loss | A question for each parcel in each round | That grows with the open payments. |
| | | A digest of what is held | A busy node's would never match, with parcels under way. |
| | | Repeating recent losses | Full pools would send each loss four times, to spare a rare lapse. |
| Whose losses? | A random number's, which changes when it has no parcel | A way back's | Each new carrier would void all receipts. |
| How does a node learn that a refused parcel got in? | The builder gives a hint | Asking again, ever more slowly | The refusal would be shown for too long. |
| What overtakes a link that is read slowly? | The loop's next step, which is a check | Probes, with queues of their own | The test for slowness went too at first. Without a second link, four tests then missed their limits. |
| What is junk to a carrier? | What comes unpaid by a link that has sent 32 KiB unpaid | All that comes by a busy link | A busy wallet's node counted as junk too. |
| Which payments are urgent? | Those of version 3, and those that spend by a script | All of a quiet node's | With 12,000 nodes, nearly all are quiet. |
| Who has a second link? | A node that has sent a package | Every courier | 9,600 pairs do not fit 20,000 open files. |

## What each step gained

`ferro bench --hostile --seconds 10 --without split-relay,split-flush` on 32 idle cores, in release builds without LTO. Each row is three runs, alternated with the other row of its seed. Times are the worst class's p99, in seconds, which here is its slowest rescue.

| Seed | Build | Late rescues, of 395 to 516 | Late payments, of 410 to 840 | By courier | Without | By `sendrawtransaction` |
|--:|---|---|---|---|---|---|
| 4102 | The decisions above. Two runs never got to the reorganization | 0, 21, 0 | 339, 272, 309 | 1.5, 1.2, 1.0 | 1.6, never, 1.3 | 2.7, never, 2.1 |
| 4102 | A builder passes on what gossip has overtaken. One never got there | 21, 0, 0 | 141, 66, 114 | 1.2, 0.72, 1.4 | 13, 3.0, 7.9 | 13, 3.4, 7.7 |
| 4103 | Links are read ahead, gossip is slow, and blocks are passed on early | none | 178, 105, 118 | 3.4, 0.56, 1.1 | 4.0, 1.3, 1.0 | 7.0, 6.4, 6.5 |
| 4103 | Payments are read ahead of gossip, and junk is not asked about | none | 87, 116, 125 | 1.2, 2.1, 0.74 | 2.5, 2.8, 1.0 | 2.0, 3.5, 1.5 |
| 4104 | Payments have a class of work, and retries are not junk | none | 9, 0, 0 | 3.3, 1.2, 1.3 | 3.2, 1.1, 1.4 | 4.3, 1.9, 4.2 |
| 4104 | Builders pass on by their couriers' links | none | 0, 0, 20 | 1.9, 0.50, 2.0 | 2.0, 0.62, 0.79 | 2.7, 1.2, 2.9 |

Rows of different seeds also differ by other changes. In the last two, the worst class is nearly always the reorganization, in which the reply alone took up to 3 s: the honest nodes' 24 cores are full.

## What went wrong

- **Patient requests were first taken for junk too.** Honest retries and questions pay nothing, so in an overload carriers dropped up to half of all payments.
- **A builder said that it lacked what waited in its own intake**, and so had it sent again.
- **A retry's budget was spent even if it worked.** 3,000 payments returned to a restarted builder at 130 a second.
- **Gossip's backlog held up passed parcels** once it had filled what a link is read ahead into, and then had the link closed.

## What is left

- The builders' links to each other are read among the rescues, and in order. A starved builder should skip the cheapest.
- A herd costs its node a message and several lookups for each parcel at each builder. 15,000 take 7 to 9 s with 40 builders, against 1.75 s with two. Offers and receipts could go in batches.
- Each busy node checks every builder's signature 2.5 times a second, and decompresses the key each time.
- A carrier that knows an asker can divert its notices. That costs a round, and then a question about each parcel.
- `delivery` is no shorter than before, although it has fewer mechanisms.

## The whole benchmark, before and after

`ferro bench --hostile --seed 4105`, three runs of each commit in turn, on 32 idle cores, built without LTO. The later commit also has the new gossip and block relay, so the gain is not delivery's alone.

| | 070efa2 | 4ac7d6b7 | Goal |
|---|---|---|---|
| Runs that pass the gates | 0 of 3 | 0 of 3 | all |
| Late rescues, of 2,296 | 1, 0, 1 | 0, 0, 0 | 0 |
| Late ordinary payments | 104/982, 45/797, 79/898 | 27/750, 9/744, 25/761 | 0 |
| Worst p99 by courier, s | 4.00, 4.39, 6.40 | 1.12, 1.60, 1.08 | 0.4 |
| Without a courier | 8.98, 6.57, 4.47 | 1.54, 1.54, 1.23 | 0.8 |
| By `sendrawtransaction` | 10.3, 8.74, never | 2.55, 5.73, 1.56 | 1.5 |
| The storm's p50 by `sendrawtransaction` | 0.69, 0.65, 0.68 | 0.24, 0.24, 0.28 | |
| A builder's µs per transaction | 173, 183, 179 | 197, 194, 187 | |

Ordinary payments still fail the gates, and these runs were not traced. The benchmark's `sendrawtransaction` rescues are version 3, which now travels as urgent, so that row says little about ordinary payments. The later runs were shorter, and were offered about 270,000 ordinary transactions against 284,000 to 354,000.

One simulation got slower: `ferro sim one-honest-peer --nodes 120 --seconds 14 --tx-per-s 179 --seed 7103` has a p99 of 2.71 s at d2b585a3, against 1.85 s at 070efa2. The cause is not known.

Over 20 seeds from 7103, the median p99 was 2.56 s at c6894f14, against 2.10 at 070efa2, with nothing late. Each build draws other graphs, and the newer one's longest honest paths were 9% longer.
That explains under half of it. The rest is probably the time that gossip takes to start hurrying, which express did not need. [Two earlier changes](slow-gossip.md#what-failed) took this from 7 and 8 s, and we found no third. **So this goal is missed.**
