# Late payments

## The problem

After [one loop](one-loop.md), `ferro bench --hostile` failed its gates three times of three, with 9 to 27 timed payments over ten seconds. The worst class's p99 was 1.1 to 1.6 s by courier. We suspected a flooded builder, or the bug of the small side of a split.

A throwaway build logged every hop, verdict and retry of a quarter of all transactions, and each second's time in each class of work. The split had no part in it. All 15 late payments of the traced run were late at the flooded builder, during the rush of blocks.
The other builders had passed them on within half a second. They then lay unread on the link for up to 14 s.

| The flooded builder's main thread | Calm | In the rush |
|---|--:|--:|
| Milliseconds of work a second | 430 | 220 to 300 |
| Parcels read a second, among the rescues | 2,600 | 400 to 1,100 |
| Parcels read a second from carriers, mostly retries in the rush | 430 | 1,300 to 2,700 |
| Slices a second for judging rescues | 730 | 16 to 92 |

The links between builders were read in the rescues' class of work, and a builder also sent its batches of payments there. So payments got a small part of that class's share, while their own class had time left.
And the rescues' class was never idle, so it lost the lead that lets a rescue overtake. **One mistake made both the late payments and the rescues' tail.**

## Decisions

Only the chosen ways were built, unless [What failed](#what-failed) says otherwise.

| What the trace showed | Chosen | Instead of | Why |
|---|---|---|---|
| Payments among the rescues | Reading, passing on and signing for them all count as payments. The weights of rescues and payments go from 32 each to 96 and 64. | More weight alone | Rescues would still share their class with 3,000 payments a second. |
| In an overload, nodes asked after up to 27,000 old payments a second. Questions about new ones waited for seconds behind those. | Renewals go last at their source, and many at once get a low rank. A builder that is behind skips those. | Skipping all questions | A payment that a carrier had dropped would not be noticed. |
| A slow builder got a copy through each of eight carriers | It is asked first, if most builders have signed | A smaller budget for retries | That also serves builders that really lack something. |
| One gap in a builder's statements had a node ask after 17,000 payments | A statement that comes late closes its gap | One lane for all statements | Rescues' receipts would wait. We inferred the overtaking from the stamps, and did not count how many gaps now close. |
| A burst during the reorganization is more than a starved builder can judge | The best payments get seven turns of eight, and builders' links go by their best | Strictly the best first | A priority is only claimed, so the oldest must keep a share. |
| A busy carrier's rescues waited 3 s to be read | A link is read ahead by the rank of that time alone | | Its payments had counted against it. |
| Two couriers lost one race to the carriers, and so had no credit at the flooded builder, for 25 and 50 s. Their rescues took up to 0.95 s. | A package goes at once by carriers to builders whose links are slow | Credit for a duplicate | Anyone can replay a rescue. |

Reading that code also explained [the small side of a split](bugs/payments-are-late-on-the-small-side-of-a-split.md).

## What each step gained

`ferro bench --hostile --without split-relay,split-flush`, built without LTO, on 28 cores that had other work at a lower priority. The attackers had seven of them. Each row is **one run**, and all but the last were traced.
The network's graph and the moment of the reorganization differ from run to run, so the rows show a trend and no more.

| Build | Seed | Late payments | The slowest timed one, s | Worst p99 by courier, without, and by `sendrawtransaction`, s | The builders' switch, s |
|---|--:|--:|--:|---|--:|
| c6894f14, with `--seconds 20` | 4201 | 0 of 640 | 3.3 | 0.62, 0.66, 1.12 | 6.8 |
| c6894f14, under `perf` | 4105 | **15** of 694 | 15.1 | 2.13, 1.62, 2.65 | 5.2 |
| Payments leave the rescues' class | 4105 | **1** of 724 | 10.1 | 0.50, 0.45, 1.09 | 11.6 |
| And renewals, copies and gaps | 4105 | 0 of 728 | 9.6 | 1.08, 3.52, 3.43 | 10.5 |
| And the best first, the rank for reading ahead, and the weight of 96 | 4105 | 0 of 741 | 4.6 | 0.95, 0.44, 0.96 | 9.6 |
| And going round slow links | 4207 | 0 of 715 | | 0.68, 0.52, 0.93 | 5.9 |

No rescue was late in any. There are two costs. The tip has a smaller share of a starved thread, so builders can take twice as long to switch branches. And in a backlog, cheap payments wait longer than the timed ones: the p99 of all was 5.1 s in the fifth run, against 13.6 s in the second.

The whole benchmark then ran twice at e47be1d3, with LTO, on 32 idle cores.

| Seed | Late payments | Worst p99s, s | The gates |
|--:|--:|---|---|
| 24321 | 0 | 2.14, 2.20, 2.41, all in the reorganization, where the replies alone took 1.69, 1.32 and 2.32 | passed |
| 24322 | **5** of 707 | 0.34, 0.45, 1.12 | **failed** |

A new test then found that a builder's line lost its place at each turn of its oldest payment. That is mended, and was not timed by itself.

The release build of 639adf65 then ran three times there, alternately with 070efa2, with seeds 24341 to 24343. The host stalled 070efa2's runs more, and the newer runs were about 10 s shorter. [Performance](../docs/performance.md) has the final figures.

| | 070efa2 | 639adf65 | Goal |
|---|---|---|--:|
| The gates | failed, passed, passed | passed three times | 10 of 10 |
| Worst p99 by courier, s | 1.42, 2.60, 4.53 | 0.39, 0.26, 0.30 | 0.4 |
| Without a courier | 2.74, 2.31, 4.61 | **0.85**, 0.37, 0.59 | 0.8 |
| By `sendrawtransaction` | 3.66, 3.86, 8.07 | 0.82, 0.98, 1.09 | 1.5 |

## What failed

- **Reading builders' checks as repair.** They waited over five seconds, so each builder's courier dialled again. The payments that the old link had queued were dropped with it.
- **Sending each payment to all builders whenever answers were overdue.** It was meant for a split, but began in every overload, and moved two thirds of the traffic to the carriers' smaller share. It now needs most builders to have signed for nothing.

## Why a run can still miss a goal

- **The gates.** A payment costs a starved builder's thread about 35 µs, and payments get about 90 ms of it a second. That is 2,600 a second, so a burst of 10,000 a second during the reorganization leaves a backlog for as long as that lasts.
  All of a node's payments enter by one builder. If that is the flooded one, the busiest node's wait there for 3 s, and as long again at each of the others. Spreading a burst over the builders should cut the first wait, but a dead builder would then lose a part of every burst. It was not built.
- **0.4 s by courier.** The small classes have under a hundred rescues, so their p99 is their slowest. When all cores are full, a builder's thread runs for a quarter of the time, and a tick of gossip can keep it for 10 ms of that. A rescue then waits 0.2 to 0.4 s there.
  A courier without credit also waits 0.8 s until it knows that its link is slow. The replies of 1.3 to 2.3 s in one reorganization were not traced.
