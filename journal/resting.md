# One turn for each tick, and builders that nap

## The problem

A relay spent 30 µs on a transaction and a builder 60. We profiled both in a real network of 20 nodes (`perf record
--call-graph dwarf`, at b0271ac). Wallets' calls were 45% of a relay there, which we reckon is 25% with the benchmark's 40 relays.
Gossip was 19%, admission 18% and the links 14%.

Every comparison below is of real processes inside one network, on a shared machine with a load of 30 to 50. The figures
are µs of the whole process for each transaction, as means over all seats. **Compare only within a row.** Quick builds cost
more than release builds. The raw output (`070efa2:results/cost-per-transaction`) has each command, which is mostly:

    lab/tools/compare-nodes --seconds 20 --net "--nodes 20 --builders 4 --block-interval 0" BEFORE AFTER

Seats that should have been equal differed by up to 1.2, so one row under that size is weak evidence.

## Larger batches give less than we hoped

| At b0271ac | A relay | A builder |
|---|--:|--:|
| Offers every 100 ms, links read every 50 | 30.3 | 43.4 |
| 100 and 100 | 28.3 | 43.0 |
| 200 and 100 | 28.6 | 41.5 |
| 250 and 250 | 28.4 | 41.8 |

We expected slow ticks to save a third. All the gain is in reading once for each tick, and longer ticks add nothing. (These
nodes had neighbours with other ticks. A network that was slow throughout might gain a little more.) So the tick stays at
100 ms, and we did not build a class of urgent transactions. It could only have bought longer ticks for the rest, and an
unmodified wallet's rescue would not have been in it.

## What we built

| Step | A relay | A builder |
|---|--:|--:|
| Lone payments join the turn; builders rest from gossip, and write receipts together (540677d) | 36.6 → 32.8 | 54.3 → 50.9 |
| A message's offers are looked up together (6d082d1) | 36.4 → 33.3 | 52.8 → 50.8 |
| A calm relay reads once, 10 ms before each tick (e36acf3) | 33.5 → 31.0 | 52.7 → 53.0 |
| Its requests and answers share the tick's write (c0cbe72) | 32.6 → 31.9 | 52.7 → 53.0 |
| A calm builder naps between couriers (228e1ff) | 40.4 → 39.2 (noise) | 53.3 → 47.1 |

Against e160449, in release builds with a block every 20 s, and with all the other work of that time included:

| `lab/tools/compare-nodes` | A relay | A builder |
|---|--:|--:|
| `--seconds 35`, at about e36acf3, when b0271ac took 34.7 and 51.5 | 31.9 → 26.6 | 43.7 → 42.9 |
| The same, at about ae2a178 | 29.6 → 26.7 | 39.6 → 35.6 |
| `--seconds 45 --seed 21` with smaller blocks, at 95c0e62 | 30.4 → **31.1** | 42.2 → 38.2 |
| The same, at about ae2a178 | 32.5 → 28.3 | 44.5 → 40.2 |

So a relay is at 0.83 to 0.90 of e160449 and a builder at 0.90. **Both miss their goals**, of 0.67 and 0.6.
These networks mixed old and new nodes, and one of new nodes
alone may differ. The benchmark's 48 nodes, and `--hostile`, were not run for this entry.

**Payments.** [They used to be grouped](payments-together.md) by a timer in the RPC thread, which then woke the main loop.
Now they go in a queue that wakes nobody, and the next turn takes them first, so that they are synced before its tick. The
timer, the lead and the setting `rpc.gather_ms` are gone. The thread that saves fell from 3.9 to 2.5 µs with 50 ms between
turns, and from 2.6 to 1.9 with 100. The log and the grouping do not overlap: the log makes a sync cheap, and the turn makes
syncs rare. What is left is mostly packages, which never wait.

The price is that a reply can take 100 ms longer at a busy node, and the median went from about 10 ms to 15–50. Our first
version also broke a client that sends one call after another beside 200 strangers' calls a second. It fell from about 1,100
calls a second to 45 on a kept connection, and from 130 to 12 with a new connection for each. Now a connection's first call
never waits, and one slow call does not end a long run of prompt ones. That gave 680–980 and 490–970 (a throwaway script, two
runs of 3 s). Forgiving short runs too (95c0e62) let a busy server's pooled connections off, and cost 1.5 µs (put right in ae2a178).
A client that keeps its connection and
thinks for over 5 ms between calls still gets one call in each turn, while others keep the node busy.

**Offers.** [Prefetching had given little](cold-caches.md#prefetching-a-second-time). It had been done with loads, through
general hash tables, where the processor cannot go on until each miss is back. The recent transactions and the requests in
flight now share a small table whose addresses are known beforehand, so real prefetch instructions work. We expected 1.4 µs.

**Why a builder cost twice a relay.** It never rested, so it took about 560 turns a second where a quiet relay takes 60. Every
package in the network comes to it by courier, about 310 a second, and the benchmark polls it 200 times. The polls' HTTP and JSON
are another fifth of its CPU, which is the benchmark's doing. Resting from gossip alone gave little, since couriers and polls
kept waking it. So it now also sleeps deaf for up to 10 ms. Any call ends that, and it reads its couriers before it answers,
so no client can see it behind. What waits is receipts, the start of verifying real signatures, and a package that comes within
10 ms of a scheduled block. It does not nap after a push, or while its peers are late or flooding.

**Why it cost more in a large network** is from reading, not from measurement. Each idle courier link pings every 15 s. Since
e160449 it also gets a price report for any small change every 2 s, which at 4,000 links reaches the limit of 2,000 a second,
and each lookout's summary was encoded afresh. Small changes now wait a millisecond for each subscriber, and a summary is
encoded once (20a374c).

## What it costs

Reading once a tick adds about 25 ms to each message. In whole networks the median payment went from 0.46 s to 0.51–0.59, and
p99 from 0.68 to 0.94–1.10. `--latency world` makes that look worse than it is, since its delays are only released at turns.
A relay whose peers have been late or over their allowances in the last 10 s goes back to reading twice a tick. One that
has seen a push, an eager delivery or a block reads every 12 ms, as before. That leaves three cases slower by about 25 ms a
message: the first push through a calm relay, the first word of a block, and a payment that is censored by peers who otherwise
behave perfectly. The simulator has no rests, and so cannot show them.

## What failed

- **Code in huge pages.** We copied the program's text into private huge pages, to spare the instruction TLB. A relay went from
  24.9 to 26.8, and a builder from 37.8 to 40.6. Nodes on one host share their code in the caches, and that is worth more.
- **Offers and reading both every 70 ms** keeps a hop as quick as before, and gave 23.8 against 24.9. Reading every 100 gave 23.2.
  It is the setting for anyone who prefers that trade.
- **Profile-guided optimization** should suit code that is always cold. It [was tried later](profile-guided.md), and kept.

## What is left

In the second minute of the benchmark, a relay's largest items are wallets' calls (33% with 16 relays), admission (20%, of which
reading confirmed coins is 6), the links (16%) and gossip (17%).
