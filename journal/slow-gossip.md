# Slow gossip

## The problem

Gossip was built to carry promise 3 alone. Since [carriers](carriers.md) it only has to fill pools, but it was as quick, as costly and as large as before.
On hosts with 51 relays and 8 cores, each TCP segment costs about 20 µs with the tunnel.

A link that is told at every tick has ten announcements, ten requests and ten deliveries a second, each way. The offers in them are cheap: eight bytes and one lookup. So we took the count of messages for the thing to cut.

## Decisions

Only the chosen ways were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How is it slowed? | Links take turns, two at each tick | A longer tick for all | The messages are as few, but a transaction still leaves at once by some link. Offers of it are also spread out, so few wait for a request. |
| Who is offered what? | Every link, all that it is not known to have | A tree of pushes, or sketches in place of offers | Eight offers cost an estimated 0.5 µs. A tree needs repair under attack, and a sketch walks more than that. |
| When does it hurry? | While a node's receipts are overdue, its courier hears no builder, or most of its outbound peers withhold | A flag that travels with a package | A relay that hears a builder carries a neighbour's package there in one hop. Anyone could set a flag, and ten a second would hurry the whole network. |
| How does an offer wait for another peer? | In a list of its own peer, which is read again at each tick | A table of waiters with timers | Few wait, and the bound is the same. |
| What keeps a backlog out of the intake? | The window, which narrows while verdicts are slow | A quota, pressure and shedding | The scheduler decides how fast verdicts come. |
| What keeps a slow node from asking twice? | Waits count ticks, and only one in four or sixteen while it is behind | A grace by the lateness of ticks | A tick that does not run counts nothing. |
| How is a rescue told from junk? | It is not | Ranks, shortlists, and a line for relatives | Carriers have allowances of their own. |

Pool sync is now the scheduler's class of repair. While one page's offers are being fetched, only one link is asked for another at each tick.

## What it gained

Gossip's source went from 6,500 lines to 3,700. Among 17 nodes that all link to each other, its own test counts under a third of the messages that a hurry takes.

`ferro bench --blocks 2 --block-interval 24 --seed 412` ran once for each row, side by side with d8f69828, so that both met the same noise. The builds had no LTO, and the machine was crowded, so the figures
are far above an idle machine's. The newer builds also have that day's changes to delivery and to the links' lanes, whose share was not measured.

| d8f69828 → the newer | A relay's µs a transaction | Gossip's own code in that | Its segments a second | Bytes for each byte |
|---|---|---|---|---|
| Turns, the log and the window | 45.1 → 43.5 | 4.9 → 5.5 | 612 → 523 | 1.41 → 1.24 |
| And prefetched lookups, buckets for the queue, and no hurry at a node that is behind | 41.9 → 36.3 | 3.9 → 2.9 | 585 → 396 | 1.44 → 1.21 |
| The same with `--ecdsa --nodes 18 --builders 2` | 117.9 → 108.4 | | 699 → 553 | 1.17 → 1.13 |

The third column is from `perf`, and counts all hash tables as gossip's. In the second row the newer build had two payments of 1,445 packages late, at 10.7 s at most, and the older one's slowest took 9.97 s.

**The goals of 13 and 75 µs are missed, and gossip cannot reach them.** Its code is now under a tenth of a relay's time. The rest is spread over the pool, allocation, blocks and the kernel.

| `ferro sim one-honest-peer --nodes 1000 --seconds 14 --tx-per-s 179`: p99; the longest honest path, s | 070efa2 | d8f69828 | Slow gossip |
|---|---|---|---|
| With couriers, which the attacker cuts | 2.81; 2.27 | 3.14; 2.13 | 2.93; 1.98 |
| Without | 2.85; 2.56 | 3.14; 2.65 | 2.79; 1.51 |

Each build draws another graph. The last has the shortest paths, so for a like path it is probably slower.

## What was given up

Where carriers fail too, junk that outbids a rescue holds it in gossip more easily. Junk of its size at two relays held it for 18 s in gossip's own test, where ranks had kept that under 1.5 s.
Those attacks are now [tested between whole nodes](../crates/node/tests/it/floods.rs) that have no courier.

**One case is a regression.** At a node whose outbound links lead to no builder, a payment used to cross a link that busy signature checks had throttled in a second. It is now [held there](bugs/junk-starves-a-link-off-the-routes.md).

## What failed

- **One signal for the window, from the request to the verdict.** A node at half of the speed that it needed downloaded 14% twice, since its windows shrank too slowly.
- **Narrowing for any verdict slower than 0.1 s.** Bursts of long checks then throttled a distant link for good, while the intake was half idle. A verdict may now take as long as a round trip.
- **Widening for each quick verdict.** The best are judged first, so they outvoted the slow ones, and a rescue waited behind a full window. One slow verdict now narrows it for a while.
- **Leaving all shedding to the scheduler.** On a hundredth of a core one delivery took 3 s, and payments were late. So a late tick still narrows every window.
- **Pool sync took junk past the announcer's rate:** 46 MB crossed a link where 34 may. What waits for that rate is no longer listed.
- **A push that raced a request** wasted the other peer's copy, and counted against nobody. A tenth of all bodies came twice among four nodes.
  Counting every such race against the pusher made `one-honest-peer` take 7.2 s in place of 2.8, since the requests were to withholders.
- **Counting a peer's lateness slowly too.** When the couriers were cut, nodes took seconds to hurry, and that p99 was 8.2 s. Lateness is now counted in full, and unused turns are saved.
- **A plain hash table in place of the one that prefetched.** We guessed that large batches would warm it. Its misses ate all that the rest had saved.
- **A heap for the queue of offers, and hurrying whenever receipts were late.** On full hosts the heap took 8% of the main thread, and 27% of the transactions came twice.

## What is left

- Those last cures have not been timed apart, nor on full hosts, and neither has connecting a block first.
- A node without a courier's link always hurries, and costs its neighbours as many messages as before.
- Each transaction is still offered to a node about eight times, and twice as often to one that is behind. A receiver could mute all but a few links while they serve it well.
- On 1,000 nodes, only `one-honest-peer` was run with the last code. `peak`, `one-honest-relay`, `hostile` and `withhold` passed there with the first, in one of the courier's two settings each. Thirteen storms passed on 100 nodes.
